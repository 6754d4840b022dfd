# Gaps at both ends of a short stay made true displays be refused

**Fixed.** A true row could move energy across the wrong gap, out of a neighbour's invoice, whose own true row was then refused.

**Found by** an independent test of [gap-at-move-voids-display](bug-gap-at-move-voids-display.md), whose fix caused it.

**How it showed.** In one home of 220, with a move a day before a period's end, the next invoice had 39 kWh for 95. The random households' seed 100 billed 1,443 for 1,526.

**Cause.** The search settled one row at a time, and could not take back what an earlier row had moved.

**Fix.** Rows are used [if any flow fits them all](../conserving-energy.md), and guesses come afterwards.

**Test.** `true_displays_settle_a_short_stay_that_has_a_gap_at_each_end` has 27 loads, each with all seven choices of rows, and fails on the former program. The run on real processes was not repeated.

**Cost.** With one row alone, which gap had the energy is still a guess, on marked invoices. Write such invoices again.
