# seen-leap-billed-as-exact: a leap that cost a reading is billed as exact

**Fixed.** If a register leapt faster than any home could and stayed there, or thawed after a freeze, the meter refused the reading but the invoice was marked exact. A freeze over a period's end made two invoices wrong.

**How it showed.** In random lives with a sample every minute. A night band of 193 kWh was stated as 188 in one week, and as 198 in the next.

**Cause.** [impossible-leap](bug-impossible-leap.md) kept the leap out of the reading only.

**Fix.** The interval in which a leap begins is marked. If the register stood still before, the leap also counts as a contradiction, which marks the stays that are still to be stated. [Now any leap marks them](bug-thaw-unnoticed.md).
Leaps that follow one another are not marked, so that a home beyond its class is still named.

**Test.** `a_register_that_thaws_after_a_weeks_end_marks_both_weeks` and `a_leap_that_cost_a_reading_is_not_stated_as_exact_though_it_lasts` fail without the fix.
`a_home_that_stays_beyond_its_class_is_named_though_each_of_its_samples_is_a_leap` guards the exception.

**Cost.** A household that truly draws over 131 kW has its invoice marked. It is not named for an interval in which that begins, nor for those before a leap from a standstill.

**Attack.** Of eight lives with leaps and thaws beside restarts, boots and other leaps, five had [a wrong invoice that was called exact](bug-unseen-leap-billed-as-exact.md). That has been fixed since, and so has [its last case](bug-restart-hides-small-leap.md).
The fix had also [weakened two tests of dips](../replaced-tests.md#the-last-changes-to-tests), which are mended.
