# last-digit: among meters that count in tens, a total ends in one home's last digit

**Open.** If all the other counted meters count in steps of 10 Wh, a total's last digit is that of the one finer home's reading. It shows no more than that digit.

**How it showed.** It is what is left of [coarse-registers](bug-coarse-registers.md). Of the 537 Swiss homes, 416 have such steps.

**Cause.** Multiples of ten add nothing to a sum's last digit.

**Tried.** Nothing was built. Refusing such meters would leave three homes in four uncounted. Adding a secret number below the step at each boundary would make idle registers seem to fall, and totals inexact.

**Test.** `neighbours_that_count_in_tens_hide_a_homes_last_digit` is expected to fail.

**Cost.** None.
