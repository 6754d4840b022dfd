# Totals were signed whose list nobody could make

**Fixed.** Any one worker that voted for a slice's decision can make its list from the published totals, without the decision.

**Found by** [an attack on recovery](../attacking-recovery.md), and shown on real processes by an independent test of stalls.

**How it showed.** Three operators decided the second slice, and what they sent to the other four was lost. Two of those countersigned. Then two of the three left, and the third lost its worker's disk. Nobody served the list of 59 saved readings, and the audit failed.
The four stuck workers also kept the whole reports of every later interval.

**Cause.** A round drew up its list only from a decision, and only the three had that. Pruning stopped at the oldest round that was still open.

**Fix.** A further worker that has no list two seconds after the totals tries each proposal on its disk, and takes one whose list the totals name. [Why not have countersigners keep the decision](../salvaging-a-list.md).
Pruning now asks of each interval whether its own round is over.

**Tests.** `one_voter_makes_the_list_of_published_totals_though_nobody_has_the_decision` and `a_round_that_is_stuck_keeps_its_own_reports_and_no_later_ones` failed before the fix.
`a_proposal_with_another_list_than_the_totals_name_is_not_taken` guards the other side. The first case now passes on real processes.

**Cost.** One more drawing of the list for each proposal that is tried, and only in such a stall.
