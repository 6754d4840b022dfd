# A clock that is wrong for seconds ends an anchor's word

**Fixed.** Beside two absent operators, totals waited for them or for a person if a node booted with its clock over 2 s fast, or if all clocks jumped and a node then rebooted, though its anchor stayed up. They now come once the clocks are right again.

**Found by** an independent test of the core, in two runs of two for each case. A node rebooted with its clock 3 s fast for 2 s, and five intervals had no totals. So had six after all clocks jumped by 60 s for 11 s, on a node that had moved earlier.

**Cause.** An anchor that seems to have started later than it did may have been resumed from a snapshot, so it stops vouching, and that is written down for good. Peers are asked only if the anchor's own clock shows the later start. If the node's does, it is a break at once. And peers answer by their wall clocks, which may have jumped with the anchor's, for 6 s at most.

A quick restart during such a jump was enough too, until [that was mended](bug-restart-in-jump-counts-as-boot.md).

**Fix.** The cell now names the anchor's run, and another run is a break for good. After a break that only clocks show, the cell begins anew as before, but remembers what held until then.
That holds again once both clocks show no break since then, and four peers' clocks agree. The first look still decides whether the start counts as a boot.

**Tried.**

- *Any later look overrules a break.* In a search of two clocks over three looks, a resumed anchor then vouched falsely in 217 runs, against 81. So the peers must agree.
- *Question the cell for 30 s, and only then believe the break.* That was built, and passed. But the anchor vouched for nothing meanwhile, and a clock that was wrong for longer still ended its word.

The simulator gave a resumed anchor a new run, which a real one does not get. That would have hidden a false word, and is mended.

**Tests.** `beside_absent_operators_a_reboot_needs_nobody_though_its_own_clock_is_fast_for_a_moment` was the expected failure, and passes. `beside_absent_operators_a_reboot_needs_nobody_though_all_clocks_had_jumped` is new. A node that has moved has no test of its own here.

**Cost.** Up to 20 s after the clocks are right. A clock that was behind, and is then set right for good, still ends the anchor's word for the intervals that are open.
