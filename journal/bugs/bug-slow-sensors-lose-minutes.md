# Slow sensors of Home Assistant lose readings of one minute

**Open.** With intervals of one minute, Home Assistant's sensors that are updated about every 22 s lose a quarter of their readings.

**Found by** an independent test of the fix of [hang-moves-boundary](bug-hang-moves-boundary.md). It lost 2 of 7. Twelve other paces, from 1 to 30 s, lost none.

**Cause.** That fix. Two updates are then under three quarters of the interval. Before it, such readings were signed, and covered 44 s of the 60. A wrong reading is worse than a missing one, so the fix stays.

**A fix to try.** Wait for the next update, if that makes the reading long enough and is within the tolerance.

**Meanwhile.** Update the sensors at least four times in an interval.

**Test.** `nor_do_those_that_are_updated_two_or_three_times_in_an_interval` is expected to fail.
