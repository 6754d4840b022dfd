# A step of an anchor's clock makes a reboot wait

**Open.** If an anchor's wall clock steps ahead by over 2 s in an interval, and its node reboots in that interval while two operators are absent, totals wait for one of those or for `gridsum rejoin --accept-risk`. Have the anchor's machine slew its clock, and not step it.

**Found by** an independent check of the promises, on real processes. No reading is lost.

**Cause.** A later start by either clock counts as a break, and the anchor's own reckoning is its wall clock less its uptime.

**Why it is not fixed.** The anchor could send the time that it read once at its start. But a step of its clock is also the only sign that it was resumed with its memory, where the node's clock has gone back too.
That fix would trade a wait for a false word. It needs another sign of a resumption first.

**A fix to try.** Keep a limit on the start by the clocks of four peers too, and ask them for the time, with a nonce, when only the anchor's clock shows a break. Heartbeats would not do, since one that is held back bears out a clock that is behind. [This patch](../../experiments/peers-clocks.patch) has that and its attack, but has been neither compiled nor run.

**Test.** `beside_absent_operators_a_reboot_needs_nobody_though_the_anchors_clock_has_stepped` is expected to fail.
