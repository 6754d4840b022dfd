# A backlog that began at the meter's start was dated by its arrival

**Fixed.** With `--paced-by-use`, if the pipe was held up before the program had read its first sign of life, the oldest row got the present time.

**Found by** the seeded test of the meter's sources, in its second life: 1,208 Wh of 110 s were signed as a quarter hour's. With the first fix, which timed the first sign from the start, one life in 400 still failed, by a pause during the hold-up.

**Cause.** A sign was late only by the pace of those before it, and the first one set that pace itself.

**Fix.** The first sign always counts as the end of [a hold-up](../backlogs.md).

**Test.** `so_do_those_that_were_held_up_from_the_programs_start` and `whatever_holds_up_or_damages_its_input_a_meter_signs_only_what_was_used` fail without the fix.

**Cost.** The first two empty lines after a start give no sample. Lines with a time are not affected.

**Rerun.** 2,100 seeded lives of 40 intervals pass, and so do 30 of a billed week.
