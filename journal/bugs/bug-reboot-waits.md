# reboot-waits: after a reboot beside two absent operators, the open intervals wait

**Fixed.** An anchor that has run without a break stands in for the fifth peer, 5 s after the start. Where the anchor has restarted in that interval too, as in a wide blackout, the wait below remains.

**As it was.** If a machine reboots while two other operators are absent or silent, the intervals that were open get no totals until one of those returns, or until its operator, who is paged, runs `gridsum rejoin`. If several reboot, as in a blackout, one absent operator is enough for that. A restart of the process alone does not wait.

**How it showed.** It is the price of [forgetful-node](bug-forgetful-node.md)'s fix. In the check's case `reboot-and-two-dead`, the totals came only when the dead two returned.

**Cause.** A node that has booted cannot tell an intact disk from a restored one. Only five peers can tell it, and there are four.

**Tried.** No fix is possible without a counter in hardware that cannot go back. The node sees the same if its disk is old, two of the four lie, and the silent two have already decided with it.
Going on would then give the interval a second total, which is worse than waiting.

**Fix.** [The anchor](../anchor.md) is such a counter. If it has missed nothing of the interval and finds the disk whole, four peers are enough, as after a restart of the process.

**Test.** `beside_an_absent_operator_a_reboot_on_an_intact_disk_needs_nobody` on real processes. `beside_absent_operators_a_reboot_or_a_move_needs_nobody_unless_the_anchor_has_forgotten` also pins the wait that remains.

**Cost.** Those 5 s. Beside two absent operators the interval's safety then rests on the anchor not having gone back unnoticed.
