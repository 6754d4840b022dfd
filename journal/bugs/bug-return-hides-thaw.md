# return-hides-thaw: a leap that passed for a fall's return left the week before exact

**Fixed.** If a register had once fallen for good, a later leap of half that depth was taken for its return and marked no earlier stay. An invoice could be wrong and be called exact, and a mark after a gap showed one bit of the load.

**How it showed.** In an attack on [marks-show-load](bug-marks-show-load.md). Import fell by 7 or 20 kWh in one week, and crept or froze over the end of the next. That week's night band of 193 kWh was stated as 188, with no mark.
After a fall of 2.2 kWh, a home that used 1,001 Wh in a gap had the week before marked, and one that used 1,201 Wh did not.

**Cause.** Leaps, starts and gaps were counted only if the rise was believed to be energy.

**Fix.** They count whether or not it is.

**Test.** `a_leap_that_passes_for_a_falls_return_marks_the_week_before`, `so_does_one_that_comes_at_a_start_or_in_a_gap` and `a_gap_marks_the_week_before_whether_or_not_its_rise_may_be_a_falls_return` fail without the fix.

**Cost.** A true return that is sudden, or comes at a start or in a gap, marks each earlier stay that is still to be stated.

**Attack.** Someone else played 479 random lives of three weeks in the meter's core, with and without this fix and the two mends beside it. They had dips of 1 Wh to 1 MWh, and a freeze or a creep over a week's end that ended at a boot, a restart, a gap or none of them.
Without the mends, 34 lives had a wrong statement that was called exact. With them none had, and the right exact statements fell from 84 to 80. That the new marks show no load was only read. Keep.
