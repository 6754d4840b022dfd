# A node that returns without its data does not answer rebooted peers

**Fixed.** If a node returned on an empty data folder after an absence, with its anchor restarted, in an interval in which two other sites lost power with their anchors, totals waited for `gridsum rejoin --accept-risk`, though all seven were up.

**Found by** an independent test of the fix of [blackout-and-lost-disk](bug-blackout-and-lost-disk.md), on real processes. One site was dark for four intervals, and kept its key folder. 70 saved readings got no total.

**Cause.** Its record ends before the open interval, so it sits that out on suspicion. Only a record with a line for the interval answers that its log is lost, and the two rebooted nodes need all six.

**Tried.** An earlier form of that fix answered on suspicion too, and gave these totals. But so did a late first start, which is no fault, and that [cost safety](bug-blackout-and-restore.md).

**Fix.** [Every node that sits out answers](../five-cold-operators.md#the-rule), from its anchor's cell. Unlike the earlier form, that answer does not loosen the asker's restraint, and a first start does not count as cold.

**Test.** `a_node_that_returns_without_its_data_as_two_sites_lose_power_needs_nobody` was the expected failure, and passes.
