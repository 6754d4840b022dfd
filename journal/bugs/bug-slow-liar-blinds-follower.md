# slow-liar-blinds-follower: one liar kept totals from a reader who waited

**Fixed.** `totals --wait` said "not published" long after the totals were out, while one liar held its request open.

**How it showed.** The liar held the request for 44 s and then dripped 9 MB. The command gave up 88 s after the cutoff.

**Cause.** Operators whose wait had ended were not asked again until every request had ended.

**Fix.** A waiting request ends once a quorum have denied it. That alone fails beside a second liar and one operator that is down, so meanwhile those
who have answered are asked again. A request for the latest waits only 15 s for each straggler, once it has enough answers to go by. Python does not
wait for totals, and the page asks each node from its own loop.

**Test.** `a_liar_that_drips_does_not_keep_totals_from_a_reader_who_waits_for_them` fails without the fix. The first reproduction, with real nodes,
passed.

**Cost.** None.

**Attack.** The change was read by someone who did not write it, and its tests were run again. Nothing was found. No new attack was run.

**Attack by running.** Real mirrors served a history of three changes and two rotations. In 29 rounds two liars denied, replayed, altered, cut, dripped or never ended their answers, and in 15 of them up to five honest operators were jammed or slow. `totals --wait 20` gave the true totals in 24, and in every round without a jam. In the other five it exited with 3.
