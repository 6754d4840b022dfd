# A peer that has missed a restore cannot be one of five

**Open.** A node is restored, or moved with old files, while one peer is away. If it next restarts just as that peer returns and two others leave, as after a blackout, all totals wait for an absent operator or for `gridsum rejoin --accept-risk`.

**Found by** an independent attack on [the count of five](../five-cold-operators.md), on real processes, in two runs of two. The code is older. If the peer returns while the node runs, nothing waits.

**Cause.** A node that starts needs four peers to name a life that it has had. The returning peer names the one from before the restore, which the restored record lacks. That is just how the only honest witness of a spare looks, so the node must not overwrite it.

**A fix to try.** Once five peers have noted a machine that has moved, it could count as its own the strange lives that three of them had named, since those are known to be older. That misses a peer which holds a still older one.
It also changes what a note proves to the anchor and to calendars, and needs a review and the plans of spares played against it. It was not built.

**Test.** `a_peer_that_has_missed_a_restore_can_be_one_of_the_five` is expected to fail.
