# forked-and-recovering: a node that has forked its lane never catches up after a restart

**Fixed.** A node that had lost its disk, rejoined and forked its lane stayed `recovering` after its next restart, and refused `force-seal`. Beside two absent operators, no command ended the stall.

**How it showed.** A test gives one of four peers another branch of the node's lane, and restarts the node.

**Cause.** A peer confirmed a restart only if the node had all that the peer knew of its lane, which it never can of another branch.

**Fix.** The node fetches the proof of its own fork, and then no longer asks for that, unless it is in doubt. Its record shows its disk to be whole, or its operator has had it rejoin.

**Test.** `an_operator_that_has_forked_its_lane_can_still_be_forced_after_a_restart`, which fails without the fix.

**Cost.** None.

**Attack.** By reading only. No liar can prove a fork in an honest lane, a node in doubt gets no relief, and the request is limited like any reply to a status. Nothing was found.
