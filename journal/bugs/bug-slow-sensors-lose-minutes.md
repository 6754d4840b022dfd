# Slow sensors of Home Assistant lose readings of one minute

**A limit.** With intervals of one minute, Home Assistant's sensors that are updated about every 22 s lose a quarter of their readings.

**Found by** an independent test of the fix of [hang-moves-boundary](bug-hang-moves-boundary.md). It lost 2 of 7. Twelve other paces, from 1 to 30 s, lost none.

**Cause.** That fix. Two updates are then under three quarters of the interval. Before it, such readings were signed, and covered 44 s of the 60. A wrong reading is worse than a missing one, so the fix stays.

**Looked at.** A reading lies between two updates, so it covers 44 s, which is too short, or at least 66 s. Each reading of 66 s moves the boundary's sample on by 6 s, and that must stay within 30 s of the boundary. So no choice of samples gives more than ten readings in a row: only a short or an interpolated reading would.

To wait for the next update would move the loss, and not remove it. The first sample after a boundary is up to 22 s late, so waiting gains about one reading in a run before the tolerance ends it. It would also need real samples to be left out, whose merged movements [can pass for coarse steps](bug-hang-moves-boundary.md). Nothing was built.

**Meanwhile.** Update the sensors at least four times in an interval.

**Test.** `those_that_are_updated_two_or_three_times_in_an_interval_lose_about_a_quarter` pins the edge.

**Upheld as a limit** by an independent review. Taking the sample nearest to each boundary could halve the loss, but not end it.
