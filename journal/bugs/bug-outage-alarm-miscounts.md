# The alarm of an outage miscounted

**Fixed.** It said that totals leave out 5,456 meters, where the system's left out 5,959.

**Found by** an independent test of the pages in Chromium.

**Cause.** It took the counted meters of refused districts to be in a total.

**Fix.** It gives the system's own figure.

**Test.** `test_the_alarm_of_an_outage_counts_the_meters_that_the_system_leaves_out`, which fails without the fix.

**Cost.** None.
