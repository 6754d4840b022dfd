# A node waits if its anchor has restarted too

**Open.** Beside two absent operators, totals wait for them or for a person if a node reboots, or is down for 5 s, while its anchor restarts too. Do not restart both in one interval.

**Found by** [an independent reading of the limits](../limits-judged-again.md). It is what [reboot-waits](bug-reboot-waits.md) left. The wait is right, and still breaks P6.

**Cause.** It looks like a site that was restored, and to go on could give two totals.

**A fix to try.** A counter in hardware, or a second anchor.

**Test.** `beside_absent_operators_a_restart_gives_totals_though_its_anchor_has_forgotten`, which is expected to fail.
