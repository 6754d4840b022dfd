# A node that lost its disk just as it passed reports could not recover

**Fixed.** The anchor keeps each batch of a node's lane until three peers have it, and gives it back. [The design](../anchor-tails.md) has its own entry.

**How it showed.** Beside two absent operators, an interval's totals waited for them or for `gridsum rejoin --accept-risk`, if a third lost its disk between anchoring a batch and sending it. `beside_an_absent_operator_a_wiped_node_that_has_not_voted_rejoins_without_risk` wipes a node within 0.1 s after a cutoff, and failed in CI. With 24 or 36 copies at once on 25 cores, 8 runs of 108 failed.

**Cause.** A build that printed what was owed showed it. The anchor named 4 batches of the node's own lane, with 61 entries, and its peer had 2, with 45. A node checks some reports only at the cutoff, so its last passes go out with its end. It cannot tell that a batch was never sent, since an absent operator may have it, and to write another in its place would fork its lane.

The same stall came if an absent operator's last batch had reached only this node.

**Tests.** `so_is_one_whose_last_passes_were_anchored_and_never_sent` was the expected failure. `so_is_one_that_alone_had_followed_the_last_batch_of_an_operator_that_is_now_absent` has the other lane, and `a_lost_log_is_recovered_though_no_peer_has_its_last_batches` plays both in the simulator.

The test that found it is unchanged, and now passed 108 times of 108, with 36 copies at once. We once had it wait until the peer had the passes, and 36 runs of 36 passed. But [an independent check](../replaced-tests.md#the-fixes-since-95b42e6e) found that weaker, so it was undone.

**Cost.** [36 to 126 bytes](../anchor-tails.md#cost) to the anchor for each reading.
