# A clock that is ahead at a boot stops intervals that open after it is right

**Fixed.** After a blackout beside two absent operators, a node whose clock was ahead for a moment waited in every interval that opened before that time had really come.

**Found by** an independent attack on [the count of five](../five-cold-operators.md), on real processes. A clock was 40 s ahead for 3 s, and the next three intervals of 12 s had no totals. It is a rest of [clock-breaks-anchor](bug-clock-breaks-anchor.md).

**Cause.** The node took those intervals to have been open at its boot, which is the safe side. Its anchor had been up since before they opened, and could have vouched. But the cell's beginning was dated by the same clock, and that date never fell.

**Fix.** The cell notes the anchor's uptime at its beginning. If a later look dates that earlier, and four peers' clocks bear out the anchor's start, the earlier date holds. It keeps the 2 s of slack that the peers' word has.

**Test.** `a_clock_that_is_ahead_for_a_moment_after_a_blackout_stops_no_later_interval`, in the simulator.

**Cost.** Such an interval waits for up to 20 s after the clock is right. One that opens within 2 s of the boot still waits.
