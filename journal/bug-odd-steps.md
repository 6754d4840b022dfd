# odd-steps: meters that count in steps such as 250 Wh pass as cover

**Open.** If all the other counted meters count in one coarse step that is no multiple of 100 Wh, such as 40 or 250, the total shows the one finer home's reading, up to a multiple of that step. Do not count on such meters to hide a neighbour.

**How it showed.** It is what is left of [coarse-registers](bug-coarse-registers.md). A meter whose register moved in steps of 250 Wh, as behind a current transformer, gave readings.

**Cause.** A meter takes one movement that is no multiple of 100 Wh as proof that it counts finely.

**Tried.** Not yet. It could keep the greatest common divisor of its movements, and wait until that is 10 or less. That must take a time which does not depend on the readings, and a meter with one sample in each interval would lose its first few.

**Test.** `a_meter_that_counts_in_steps_of_250_wh_gives_no_reading` is expected to fail.

**Cost.** None.
