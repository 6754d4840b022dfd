# Uneven signs of life silenced a meter

**Fixed.** With `--paced-by-use` at one-minute intervals, empty lines whose gaps alternated between 1 and 9 s, or that came four at a time, gave no reading.

**Found by** an independent test of the meter's fixes. 3acd3b40 saves these readings.

**Cause.** [The rule for backlogs](../backlogs.md) took the last gap for the pace, so each long gap was a hold-up.

**Fix.** A long gap that has come twice before, and is within the tolerance, is the source's rhythm. The rule then sees the mean gap. A sign counts unless it would be too old had all been written at that pace.

To take the longest recent gap for the pace was the first idea. But steady signs that a buffer passes on once a minute would then all count, the oldest 58 s late, and a second hold-up would hide behind the first.

**Test.** `signs_whose_gaps_alternate_count_at_one_minute_intervals` fails without the fix. `a_sign_of_each_bunch_counts` has six rhythms, and `uneven_signs_that_were_held_up_count_only_once_they_have_caught_up` holds each of them up.
That one failed on a first version, which forgot the mean gap too soon.

**Cost.** A third hold-up of the same length within 64 signs can pass for a rhythm. It is no longer than the tolerance, or 12 s.

**Rerun.** Against seven real nodes, both rhythms were saved in three intervals of three. The program before the fix gave no reading.
