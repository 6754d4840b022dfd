# series-invents-power-cut-load: the series had load in a power cut

**Fixed.** The final series gave a power cut most of the usual load.

**How it showed.** It had 21,775 Wh in an interval in which nobody used any.

**Cause.** An outage was scaled up like any missed readings, and the excess was taken from all of them alike.

**Fix.** What the bills lack is first taken from the outages. A period with both a cut and a network's outage gets their mean, so each such row is marked `outage`.

**Test.** `the_bills_decide_whether_an_outage_had_any_load`. It is the first reproduction, and fails without the fix.

**Cost.** None.

**Attack.** Its tests were run again under load. The code was only read, and no other road was found.
