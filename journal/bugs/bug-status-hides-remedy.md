# A node's status stops naming the remedy once all totals wait

**Fixed.** After [an uneven return](bug-uneven-return-waits.md), a node named the operators that must reboot only until the notice had passed. From then on its status said to run `gridsum status`, and its log never had the names.

**Found by** an independent attack on [the count of five](../five-cold-operators.md), on real processes.

**Cause.** The lack of further intervals is reported before any reason for sitting out. And that reason was logged only once, before the totals were overdue.

**Fix.** That report now ends with the reason, if the node takes no full part in the first unpublished interval. The reason is logged again when it gains a remedy.

**Test.** `a_node_that_can_open_no_more_intervals_says_why_it_waits_in_the_first`.
