# shallow-reset: a register that is put back to an earlier value loses the energy in between

**A limit.** If a register is put back, under the same serial number, to a value that it has had since its last statement, and keeps over half of its level or loses under eight of its largest steps, the energy in between is not billed. A young register that doubles by an error in over eight even steps, and falls back, is billed for that. Each such invoice is marked as an estimate. Check it against the district's reconciliation.

**How it showed.** It is what is left of [reset-taken-for-leap](bug-reset-taken-for-leap.md), and it breaks DB1 of [the list of promises](../../tests/promises/LIST.md), by which a statement covers all energy once. A home that used 672 kWh, and whose register was put back on the sixth day, states 171, with 501 intervals spread.

**Cause.** The sieve takes such a fall for the end of an error, and leaves out the points before it.

**Tried.** The sieve was built without its limit of half the level, so that any fall which no leap explains is a reset. The test below then passed, as did the other tests of the meter's core. It was not kept, since it overbills homes whose statements are right now.
A register that crept 100 kWh ahead in 50 intervals, and fell back, stated 764 kWh in place of 666. One that leapt by 100 kWh during a gap, in a home with one high interval a day, stated 320 in place of 220.
No rule can be right in both cases. A register that counted truly and was put back gives the same samples as one that ran ahead by an error and came right. The first calls for billing the rise, and the second for not billing it.
Moving the limit only trades one for the other, and a real reset goes to zero. No fix is left to try with what a meter samples.

**Test.** `a_reset_to_over_half_the_level_costs_only_its_own_intervals`, which is expected to fail.

**Cost.** None.

**Closed as a limit.** gridsum reports what the register shows, and marks an invoice only if the meter knows of a sample that contradicts it. [The limits](../../docs/limits.md) say what to do. Nothing in the product changed. What was expected to fail now passes, and pins the edge: `a_reset_to_over_half_the_level_costs_only_its_own_intervals` became `a_reset_to_over_half_the_level_loses_the_energy_between_and_marks_the_statement`.
