# A node that lost its disk just at a cutoff could not recover

**Fixed.** The anchor [keeps the batch](../anchor-tails.md). At first a recovering round made its lane's end again, if that gave the very head that its anchor named.

**Found by** `beside_an_absent_operator_a_wiped_node_that_has_not_voted_rejoins_without_risk`, which failed once on a loaded machine. It kills a node moments after a cutoff.

**How it showed.** `gridsum rejoin` said that peers had not sent all that the node had followed, while later intervals were published.

**Cause,** by reading. A batch is anchored before it is sent, and a node ends its lane some 20 ms after the cutoff. One that dies in between owes a head that no peer has.

**What that missed.** [A batch of passes](bug-unsent-passes-block-recovery.md) cannot be made again, nor is a seal.

**Test.** `a_lost_log_is_recovered_though_its_end_was_anchored_and_never_sent`.

**Cost.** None.
