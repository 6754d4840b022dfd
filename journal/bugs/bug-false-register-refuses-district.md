# false-register-refuses-district: a false register can cost a district its total

**A limit.** Whoever can alter the registers of three operators, or of one beside two liars, can have a district's total refused as `disowned`, though fifty real homes reported. Those operators are paged. Guard the register as you guard the roster.

**How it showed.** It is the price of [meters-taken-away](bug-meters-taken-away.md)'s fix, and it breaks "every other is published" in B7 of [the list of promises](../../tests/promises/LIST.md).
In the test, 89 homes of 110 report, and the registers falsely say that 40 of them are removed.

**Cause.** A listed meter that the registers disown is no cover.

**Tried.** No fix is possible that keeps the other promise. If the registers are true, those 40 meters may lie in the utility's depot, and the total has only 49 homes. Nodes see the same in both cases, so they publish in both or in neither.
Before that fix they published, and a home could be read, which is worse than a missing total. A district that lists 90% is spared only if over 5% of all meters, and over 1,000, are discounted, [at a price of its own](bug-district-taken-away.md).

**Test.** `a_false_register_costs_no_total_of_a_district_that_has_its_cover` is expected to fail.

**Cost.** None.

**Closed as a limit.** An operator counts among the two faults while its register is false, while it lacks its pads or its lead worker, and while a retired key of its own is not destroyed. [The limits](../../docs/limits.md) say what to do. Nothing in the product changed. What was expected to fail now passes, and pins the edge: `a_false_register_costs_no_total_of_a_district_that_has_its_cover` became `three_false_registers_get_a_district_refused_that_has_its_cover`.
