# unseen-leap-billed-as-exact: a leap at a restart, or just after another, was billed as exact

**Fixed.** If a frozen reader thawed as the meter's program restarted, or a register leapt in two samples in a row on either side of a period's end, an invoice could be wrong and be called exact.

**How it showed.** It is what was left of [seen-leap-billed-as-exact](bug-seen-leap-billed-as-exact.md). After a freeze over a week's end that a restart cured, night bands of 193 kWh were stated as 188 and 198.
With the restart one sample before the thaw, or with a boot, only the first week was wrong and unmarked. A second leap of 9 kWh made the next week's 202.

**Cause.** A leap was judged against the last two samples, which a new process lacks. And one that followed another was taken for a home beyond its class.

**Fix.** A new process judges by the stored sample of the last boundary. The outbox notes there whether both registers stood still for the whole interval. If so, a first rise that the class could not give in 30 seconds is a thaw.
An interval with a leap is marked unless it has nothing but leaps. [A small leap at a restart](bug-restart-hides-small-leap.md) and [a thaw just after a missed boundary](bug-frozen-across-downtime.md) were mended later.

**Test.** `a_register_that_thaws_as_its_reader_restarts_marks_both_weeks` and `a_leap_in_two_steps_on_either_side_of_a_weeks_end_marks_both_weeks` were the expected failures, and have more cases now.
`a_leap_beyond_the_class_is_not_stated_as_exact_though_it_comes_at_a_restart` is new, and `restarts_alone_mark_nothing` guards against needless marks.

**Cost.** The outbox has one more byte. A household that moved no energy either way for an interval, and then over 1.1 kWh before a restarted program's first sample, loses that reading. That interval is marked, and so is the last of each stay that is still to be stated.
A home beyond its class is not named for the interval in which that ends.

**Attack.** A thaw at a second restart, or in a gap with no restart, was run and was still missed. That is [thaw-unnoticed](bug-thaw-unnoticed.md).
