# Wiped nodes disowned meters that had long been swapped

**Fixed.** Nodes that had lost their data folders held the first roster against today's register. Three of them could have a sound district refused for good, and one alone could report a false mass.

**Found by** an independent test of the nodes' fixes. Five folders were lost before a close, and the registers took 1 s. A district of 60 homes, 12 of them with new devices, was refused in that interval, 2 times of 2.

**Cause.** The other side of [blank-node-checks-old-roster](bug-blank-node-checks-old-roster.md).

**Fix.** [Each round has the meters of its own roster](../register-snapshots.md). A node that is still catching up asks nobody about a mass.

**Test.** `wiped_nodes_disown_no_meter_for_a_row_that_has_since_been_changed`, on real nodes, and `a_node_that_catches_up_holds_each_roster_that_it_learns_against_the_register`.
