# A node that lost its file of reports did not seal beside hacked meters

**Fixed.** When a node finds that a report is gone from its disk, it asks again for every report of that meter.

**Found by** trials of recovery on real processes. Five nodes ran beside two absent operators, 5% of 3,000 meters were hacked, and one node came back at the cutoff with its logs and without its reports. None of 3 runs had totals within 30 s. With the fix, 4 of 4 had them within 0.7 s.

**Cause.** Two signed reports of a meter settle all its passes, so a node that holds two strikes any others off what it means to fetch. The log said that it held two. When they turned out to be gone, it asked only for those, which no live peer had. Without a conflict, its peers' passes never settled.

**Test.** `an_operator_that_loses_both_sides_of_a_conflict_fetches_the_rivals_that_it_had_passed_over` fails without the fix. Two simpler versions passed without it. Before the cutoff the loss is found before anything is struck off, and a lane that has once settled stays so. The stall needs a restart after the cutoff, and an earlier pass that is still open.

**Cost.** None that was measured.
