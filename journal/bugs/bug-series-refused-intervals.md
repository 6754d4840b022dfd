# series-refused-intervals: a refused total was filled in with the band's mean

**Fixed.** In a small district, the final figure for a refused total could be far off, with no warning.

**How it showed.** It was 13,578 Wh for a true 5,200.

**Cause.** The band's mean took its place, and with 94% counted that was no outage.

**Fix.** It is put on the line between the nearest totals, if both are within 8 intervals. The row is marked `refused` either way.

**Test.** `a_refused_total_is_filled_in_from_its_neighbours_and_is_marked`. It is the first reproduction, and fails without the fix.

**Cost.** None.

**Attack.** Its tests were run again under load. The code was only read, and no other road was found.
