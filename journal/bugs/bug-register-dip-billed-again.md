# register-dip-billed-again: one sample of 0 was billed as all that the meter had ever counted

**Fixed.** One sample of 0 at a boundary made an exact invoice of 1,352.06 EUR in place of 43.18.

**How it showed.** A week of 168 kWh was stated as 7,897 kWh after a dip, and as 4,438 kWh after one value that was too high.

**Cause.** A statement dropped the step on which a register fell, and billed the step on which it came back.

**Fix.** A register that is [in doubt](bug-register-dip.md) adds no point to the load profile, so a dip is a gap whose energy is exact. For the rest, a `Sieve` looks at each fall in the profile, and leaves out
the points before it that were too high, or those after it that were too low. If a period was stated while a register was down, its jump back is unmetered in the next.
A statement waits while a register is in doubt, or if it would end in a leap beyond the class that no later point has confirmed. It waits for 192 intervals at most.

**Test.** `a_register_that_dips_or_leaps_and_comes_back_is_not_billed_for_that`, `a_register_that_is_down_when_a_period_is_stated_is_not_billed_again_in_the_next`,
`a_period_that_ends_in_a_leap_is_not_stated_until_the_next_samples_have_come` and `in_random_lives_each_reading_and_each_figure_is_right_or_missing_or_marked` all failed without the fix.
The first plays that week's dips and leaps among 30 cases, and each is now stated to within 1 kWh. The invoice was not made again with a real office.

**Attack.** A leap of 30 kWh at a period's last boundary was stated as exact, 199 kWh for 169, though the next sample had contradicted it. The profile would have learned that only at the next boundary.
A statement now also waits while the registers are below the newest point. `a_period_is_not_stated_from_a_last_sample_that_the_next_has_contradicted` failed without that.

**Cost.** Each stay reads the profile four times where it was twice, and twice more for each fall. On a Cortex-M4, a week's statement takes 88 million instructions where it took 74. With the other checks of samples, the firmware grows by 11 KB, or 15 KB with billing.
