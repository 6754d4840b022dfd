# reboot-waits: after a reboot beside two absent operators, the open intervals wait

**Fixed.** If a machine reboots while two other operators are absent or silent, the intervals that were open get no totals until one of those returns, or until its operator, who is paged, runs `gridsum rejoin`. If several reboot, as in a blackout, one absent operator is enough for that. A restart of the process alone does not wait.

**How it showed.** It is the price of [forgetful-node](bug-forgetful-node.md)'s fix. In the check's case `reboot-and-two-dead`, the totals came only when the dead two returned.

**Cause.** A node that has booted cannot tell an intact disk from a restored one. Only five peers can tell it, and there are four.

**Tried.** No fix is possible without a counter in hardware that cannot go back. The node sees the same if its disk is old, two of the four lie, and the silent two have already decided with it.
Going on would then give the interval a second total, which is worse than waiting.

**Test.** `beside_an_absent_operator_a_reboot_on_an_intact_disk_needs_nobody`, which is expected to fail.

**Cost.** None.
