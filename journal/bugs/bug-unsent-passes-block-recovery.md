# A node that loses its disk just as it passes reports cannot recover

**Open.** Beside two absent operators, an interval's totals wait for them or for `gridsum rejoin --accept-risk` if a third loses its disk in the moment between anchoring a batch of passes and sending it.

**Found by** a run of CI, in which `beside_an_absent_operator_a_wiped_node_that_has_not_voted_rejoins_without_risk` failed. It wiped a node within 0.1 s after a cutoff. With 24 or 36 copies at once on 25 cores, 8 runs of 108 failed.

**Cause.** A build that printed what was owed showed it in the one failure that it met. The anchor named 4 batches of the node's own lane, with 61 entries, and its peer had 2, with 45. A node checks some reports only at the cutoff, so its last passes go out with its end. [An end alone can be made again](bug-unsent-end-blocks-recovery.md), and passes cannot.

**Not tried.** The node cannot tell that the batch was never sent, since an absent operator may have it. To write another in its place would fork its lane, so it rightly refuses. The anchor would have to hold the batch itself, which changes its messages and its size.

**Meanwhile.** Follow [the runbook](../../docs/runbooks.md#a-lost-disk). Later intervals go on.

**Test.** `so_is_one_whose_last_passes_were_anchored_and_never_sent` is expected to fail. The test that found it is unchanged, and can fail now and then until this is fixed. We had it wait until the peer had the passes, and 36 runs of 36 passed. But [an independent check](../replaced-tests.md#the-fixes-since-95b42e6e) found that weaker, so it was undone.
