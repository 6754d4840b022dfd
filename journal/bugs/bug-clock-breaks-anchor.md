# A clock that is wrong for seconds ends an anchor's word

**Open.** Beside two absent operators, totals wait for them or for a person if a node boots with its clock over 2 s fast, or if all clocks jump and a node has moved, or then reboots or is down for 5 s, though its anchor stays up. Have the clock set before the node starts.

**Found by** an independent test of the core, in two runs of two for each case. A node rebooted with its clock 3 s fast for 2 s, and five intervals had no totals. So had six after all clocks jumped by 60 s for 11 s, on a node that had moved earlier.

**Cause.** An anchor that seems to have started later than it did may have been resumed from a snapshot, so it stops vouching, and that is written down for good. Peers are asked only if the anchor's own clock shows the later start. If the node's does, it is a break at once. And peers answer by their wall clocks, which may have jumped with the anchor's, for 6 s at most.

A quick restart during such a jump was enough too, until [that was mended](bug-restart-in-jump-counts-as-boot.md).

**A fix to try.** Let peers overrule the node's clock too, and have them answer by the time that they offer. Neither was built. Each widens the cases in which an anchor vouches, and a wrong word from a resumed one can give two totals. That needs the cases of [resumed anchors](bug-resumed-anchor-vouches.md) played again with clocks that go back.

**Test.** `beside_absent_operators_a_reboot_needs_nobody_though_its_own_clock_is_fast_for_a_moment` is expected to fail. The jumps have no test.
