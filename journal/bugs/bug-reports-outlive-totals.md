# A node that missed a close kept its whole reports for two hours

**Fixed.** Whole reports go as soon as their round is retired, unless stubs are still to be made of them.

**Found by** an independent test of the core, and by a review.

**How it showed.** A node was killed or paused from before the decision until its peers had retired their rounds. It took the totals and the list from them, and kept all 60 reports for `retention.reports`.

**Cause.** A report log went early only once its stubs were written, and a node that never counted writes none. Cleaning up followed the steps of a good run.

**Fix.** `Archive::needs_folders` says from an interval's state whether its folders are of any use, and one sweep removes all others. That also covers a damaged report log, and [a stuck round](bug-countersigned-slice-lost.md) before it.

**Test.** `reports_that_no_stubs_will_be_made_of_go_with_their_round` failed before the fix. Both first cases now pass on real processes.

**Cost.** None.
