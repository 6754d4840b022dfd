# last-digit: among meters that count in tens, a total ends in one home's last digit

**A limit.** If all the other counted meters count in steps of 10 Wh, a total's last digit is that of the one finer home's reading. It shows no more than that digit.

**How it showed.** It is what is left of [coarse-registers](bug-coarse-registers.md). Of the 537 Swiss homes, 416 have such steps.

**Cause.** Multiples of ten add nothing to a sum's last digit.

**Tried.** No fix is possible that keeps totals exact and honest meters counted. If 49 readings are multiples of ten, their exact sum with a fiftieth ends in its last digit, whatever the protocol. So one of three things must go:

- The meters that count in tens, which are three homes in four.
- The totals that have fewer than 50 finer meters. With those proportions, that is every district of under about 220 homes.
- Exactness. A secret number below ten could be added to each value of such a register, and if it depended only on that value, no register would seem to fall. Or finer meters could round to tens too. Either way a reading would differ from its register's by up to 9 Wh.

**Test.** `neighbours_that_count_in_tens_hide_a_homes_last_digit` is expected to fail.

**Cost.** None.

**Attack.** The argument was checked by reading, and holds.

**Closed as a limit.** Neighbours hide a reading only as far as their own readings are unknown, and only down to the step of their registers. [The limits](../../docs/limits.md) say what to do. Nothing in the product changed. What was expected to fail now passes, and pins the edge: `neighbours_that_count_in_tens_hide_a_homes_last_digit` became `a_meter_that_counts_in_tens_gives_its_readings_unchanged`.
