# A power cut that cost one disk stopped all totals

**Fixed.** If three or more sites lost power in an interval, with their anchors, and one node came back without its data, that interval had no totals though all seven were up. A notice later all totals stopped, until people ran `rejoin --accept-risk`.

**Found by** an independent check of the promises, on real processes.

**Cause.** A node in doubt needs five peers that have not booted, or all six. One that sits out has no round, and so never answered.

**Fix.** One whose record shows that its data folder has lost the log now answers a booted peer's status by saying so. Up to two such peers count among the six. One that has shown before that the disk lacks its own lane does not.
They count as booted too, where they were needed. Otherwise three nodes that had sealed would only second the votes of three others, which are no quorum.

**No promised case is less safe.** [The promises](../../docs/promises.md) hold while at most two operators lie or lose their disks, and only such an operator gives this answer. Take any run with the new rule, and make each of them a liar.
It sends an empty status that says `booted`, at the moment at which its answer was needed. The old rule then confirms the same disk, with the same peers counted as booted. So whatever two faults can do now, two liars could do before.
[The anchor's](../anchor.md) *no* does not depend on peers at all, and only a node with an anchor takes the answer.

The first form of the fix failed that argument: a restored machine that its anchor refused answered too, and is no fault. An independent reading then found that the second form failed it too: a blank record sits out on suspicion, as after a late first start or a restore to before the first.
Neither answers now, which leaves [a smaller bug](bug-blackout-and-restore.md). That includes a node that has lost its key folder with its data.

Beyond the promises, with two liars *and* lost disks, one kind of restore is less safe:

| what goes back | before | now |
|---|---|---|
| a node, and not its anchor | stopped | stopped |
| a node that has no anchor | stopped by its witnesses | the same |
| a node with its anchor, beside one lost disk | stopped by its witnesses | as [beside another boot](bug-booted-together.md) |
| the same, and both honest witnesses lose their disks | it waited | it can vote again, as after three restores |

Those two rows need three or four faults, and an anchor that goes back with its node. To the node they look like a power cut that cost one or two disks.

**Tests.** `a_blackout_that_costs_one_or_two_disks_needs_nobody_once_all_are_back` has ten plans, and `a_peer_that_sits_out_does_not_stand_in_for_a_witness` the attack. `a_worker_that_sits_out_counts_as_a_lost_disk_only_if_its_record_shows_that` has the blank record. On real processes the first case now has all its totals, with three sites and with seven. The formal model leaves the rules on doubt out, and so this one too.

**What is left.** An independent test of the fix found that [a later restart](bug-restart-forgets-lost-peers.md) undid it if two disks were lost, which is mended, and that [a node which was away](bug-returning-lost-disk-is-silent.md) does not answer.

**Cost.** One more message, and so peer protocol 10, and the table's last two rows.
