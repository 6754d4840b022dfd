# A liar's fork can keep a node with a lost disk from recovering

**Open.** If a liar forks its lane, another operator is absent, and a third loses its disk, that interval can wait for the absent one or for `gridsum rejoin --accept-risk`. That is three faults, and no answer is wrong.

**Found by** an internal review of [the tails](../anchor-tails.md). It is older than they are.

**Cause.** The node must follow the branch that its lost log had followed. It fetches each lane from the start, and knows only the digests at its end. So peers can serve it the other branch first, and a lane is never followed back.

The same wait comes with no liar, if a batch of 1,024 entries or more reached only this node, its author died, and the disk was lost within two seconds and before the seal. The anchor is not yet given such a batch.

**Mended in part.** Where the anchor has a lane's next batch, no peer's is followed. So a fork that only this node had followed no longer blocks it. A liar can still fork before the tail begins, since three peers may have one branch and a fourth the other, or offer the other itself.

**Fixes that were weighed, and not built.** Neither is whole by itself: a peer that is further along the other branch is taken to have this one too, so the anchor may drop its only copy.

- Have the anchor keep every followed head. That is about 300 KB in each interval, which a stuck one would let pile up.
- Fetch each lane newest batch first, as a seal's branches are. With no reports at hand all ids must travel, which is several times the bytes, in every recovery.
- Fetch only each lane's chain of links newest first, at about 150 bytes a batch, and follow no batch that is off it. That needs a new message, and a way to follow a lane that is frozen.
- Recover as now, and begin again from an empty log once a lane is found to be on the wrong branch, fetching only that lane newest first. It costs nothing without a fork, and is the one to try.

**Tests.** `a_lost_log_is_recovered_though_peers_follow_another_branch_of_a_lane` was the expected failure, and passes. `so_is_one_whose_branch_its_peers_have_though_the_liar_offers_it_another` is expected to fail.
