# Python's `energy` dropped a period

**Fixed.** From 23:50 on the 4th to the 6th, the command gave two days and Python one.

**Found by** an independent test of the readers.

**Cause.** It widened the intervals that start in the range, and not the times.

**Fix.** It widens the times.

**Test.** `test_a_range_is_widened_to_whole_periods_even_if_no_interval_starts_in_its_first`, which fails without the fix.

**Cost.** None.

**Rerun.** The case that first showed it passes.
