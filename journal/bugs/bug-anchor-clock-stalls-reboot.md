# A step of an anchor's clock made a reboot wait

**Fixed.** If an anchor's wall clock stepped ahead by over 2 s in an interval, and its node rebooted in that interval beside two absent operators, totals waited for one of those or for a person.

**Found by** an independent check of the promises, on real processes. No reading was lost.

**Cause.** A later start by either clock counted as a break, and the anchor's own reckoning is its wall clock less its uptime.

**Not the fix.** To ignore the anchor's clock trades a wait for a false word. It is the only sign of a resumed anchor where the node's clock has gone back too.

**Fix.** The worker's cell also keeps a limit on the anchor's start by the clocks of four peers, from their heartbeats. If only the anchor's own clock shows a break, the node asks its peers for the time, with a nonce, and four must bear the limit out. Heartbeats would not do there, since one that is held back bears out a clock that is behind.
The first sketch let the boot begin its life while it asked. That life would not have carried on the last one's line, and so would have broken the cell after all.

**Tests.** `beside_absent_operators_a_reboot_needs_nobody_though_the_anchors_clock_has_stepped` was the expected failure. `a_resumed_anchor_vouches_for_nobody_although_its_nodes_clock_went_back_with_it` is the attack, also with the liars' clocks set back.

**Cost.** Two more messages between peers, and nine bytes in the cell. Older cells are read. If peers do not bear the anchor out, a boot is cleared 6 s later.
Two notes have no limit by the peers, and still take a step for a restart: [the ceremony's](bug-forgetful-anchor-waits.md), and [the calendars'](bug-reboot-holds-calendars.md) if the node reboots before it has renewed that.
