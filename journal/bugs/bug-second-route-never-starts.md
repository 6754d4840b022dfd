# second-route-never-starts: a silent gateway cost every reading where the cutoff is long

**Fixed.** Where the cutoff is several intervals long, a meter whose first gateway was silent never tried its other routes, and all its readings were lost. No usual timetable is affected.

**How it showed.** By reading, in an attack on the fix of [skipped-reading](bug-skipped-reading.md), and then in the test below.

**Cause.** Each route had an even share of the time to the cutoff. The next interval's report replaced this one before the first share had ended, and began with the first route again.

**Fix.** On such a timetable the routes share one interval, or less.

**Test.** `a_silent_gateway_costs_no_reading_where_the_cutoff_is_longer_than_an_interval`. It fails without the fix.

**Cost.** On such a timetable, a meter turns from a slow gateway to its next route sooner.

**Attack.** Only read, and nothing was found.
