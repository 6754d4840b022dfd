# A power cut that cost one disk stopped all totals

**Fixed.** If three or more sites lost power in an interval, with their anchors, and one node came back without its data, that interval had no totals though all seven were up. A notice later all totals stopped, until people ran `rejoin --accept-risk`.

**Found by** an independent check of the promises, on real processes.

**Cause.** A node in doubt needs five peers that have not booted, or all six. One that sits out has no round, and so never answered.

**Fix.** It now answers a booted peer's status by saying that it sits out. Up to two such peers count among the six. One that has shown before that the disk lacks its own lane does not.
They count as booted too, where they were needed. Otherwise three nodes that had sealed would only second the votes of three others, which are no quorum.

**Safety.** A peer that has forgotten is worth what a restored one is, and that has always counted among the six. A liar gains nothing, since it could say that it has booted. [The anchor's](../anchor.md) *no* does not depend on peers, and only a node with an anchor takes this answer.

| what goes back, beside two liars | before | now |
|---|---|---|
| a node, and not its anchor | stopped | stopped |
| a node that has no anchor | stopped by its witnesses | the same |
| a node with its anchor, beside one lost disk | stopped by its witnesses | as [beside another boot](bug-booted-together.md) |
| the same, and both honest witnesses lose their disks | it waited | it can vote again, as after three restores |

The last row looks the same to the node as a power cut that cost two disks. So a node without an anchor still waits: it must survive being restored.

**Tests.** `a_blackout_that_costs_one_or_two_disks_needs_nobody_once_all_are_back` has ten plans, and `a_peer_that_sits_out_does_not_stand_in_for_a_witness` the attack. On real processes the first case now has all its totals, with three sites and with seven. The formal model leaves the rules on doubt out, and so this one too.

**Cost.** One more message between peers, and the table's last two rows.
