# A power cut beside a restored machine waits for a person

**Open.** If two sites lose power with their anchors, in an interval in which a third operator's machine is restored from a snapshot or a backup, or first starts late, totals can wait for `gridsum rejoin --accept-risk`, though all seven are up. The same holds if two nodes that have no anchors reboot beside a lost disk.

**Found by** a review of the fix of [blackout-and-lost-disk](bug-blackout-and-lost-disk.md), which leaves these cases. The snapshot and the nodes without anchors show in the simulator, and the others are by reading.

**Cause.** A node in doubt needs five peers that have not booted, or all six. The third sits out, as its anchor refuses it or its record is blank, and says nothing. A power cut that costs a disk with the key folder on it ends so too.

**Tried.** The first form of that fix let it answer too, and was not kept. A restored machine is not one of the two faults. With its answer, two liars could make three peers seem to have booted, which frees a second restored site from repeating others. That site now waits, and two restores are promised to be safe.

A node without an anchor could take a lost disk's answer with no promise broken. But its witnesses are all that it has, and one of them may be that disk.

**A fix to try.** Count a restored peer among the six, and not among those that have booted. That would not end a stall in the vote, and needs a proof of its own.

**Test.** `a_blackout_needs_nobody_beside_a_restored_machine_or_without_anchors` is expected to fail.
