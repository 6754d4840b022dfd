# Nodes that missed a longer cutoff dropped reports

**Fixed.** Two operators were cut off before a handover that lengthened the cutoff was announced, and then ran alone. None of ten reports that came between the old cutoff and the new was counted.

**Found by** an independent test of the core.

**Cause.** Beyond its horizon a worker allowed only for the cutoff of a successor whose announcement it had seen.

**Fix.** It allows for every committee that its operator has agreed to. The round still judges each arrival by the true cutoff.

**Test.** `reports_wait_that_are_on_time_only_for_a_committee_whose_announcement_was_missed`.

**Cost.** None.

**Rerun.** The case that first showed it passes.
