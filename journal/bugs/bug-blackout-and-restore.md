# A power cut beside a restored machine waits for a person

**Fixed.** If two sites lost power with their anchors, in an interval in which a third operator's machine was restored from a snapshot or a backup, or first started late, totals could wait for `gridsum rejoin --accept-risk`, though all seven were up. The same held if two nodes that have no anchors rebooted beside a lost disk.

**Found by** a review of the fix of [blackout-and-lost-disk](bug-blackout-and-lost-disk.md), which leaves these cases. The snapshot and the nodes without anchors show in the simulator, and the others are by reading. An independent test of d9c22dcf showed it on real processes: 70 saved readings had no total after 135 s.

**Cause.** A node in doubt needs five peers that have not booted, or all six. The third sits out, as its anchor refuses it or its record is blank, and says nothing. A power cut that costs a disk with the key folder on it ends so too.

**Tried.** The first form of that fix let it answer too, and was not kept. A restored machine is not one of the two faults. With its answer, two liars could make three peers seem to have booted, which frees a second restored site from repeating others. That site now waits, and two restores are promised to be safe.

A node without an anchor could take a lost disk's answer with no promise broken. But its witnesses are all that it has, and one of them may be that disk.

**Fix.** A node that sits out [answers from its anchor's cell](../five-cold-operators.md#the-rule), so it is still a witness. It counts among the six, and not among those whose boots loosen the restraint. Nodes without anchors take such answers too, which gives a lost disk no more power than a liar has.

**What is left.** Three sites and a restored node in the vote, or one or two sites and two such nodes, [still wait](bug-forgetful-anchor-waits.md).

**Test.** `a_blackout_needs_nobody_beside_a_restored_machine_or_without_anchors` was the expected failure, and passes. `a_peer_that_sits_out_confirms_a_disk_unless_its_anchor_knows_more_of_the_lane` has the safe side.
