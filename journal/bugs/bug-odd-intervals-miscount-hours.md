# The SQL views miscounted intervals that do not divide an hour

**Fixed.** With intervals of seven minutes, a whole hour of nine had no `net_wh`, and one that lacked a total passed for whole.

**Found by** an independent test of the clients, by reading.

**Cause.** The length of an hour or a day was divided by the interval's, and rounded down.

**Fix.** The intervals that start in it are counted. Stored labels are made afresh.

**Test.** `an_hour_and_a_day_are_whole_with_just_the_intervals_that_start_in_them`.

**Cost.** None.
