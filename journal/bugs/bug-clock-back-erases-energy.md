# clock-back-erases-energy: one early date erased a new meter's energy

**Fixed.** In a meter's first period, one sample that was dated before the period made a statement of 112 kWh for 662.

**How it showed.** The meter had run for 550 intervals. Their energy was in no statement, and none was called unmetered.

**Cause.** The misdated point was taken for the stay's start, and all that had been taken before it was dropped.

**Fix.** The [sieve](bug-clock-ahead-misplaces-energy.md) lets a run displace all the points before it only if it is at least as long, and gets past them in time. [The two cannot then be told apart](bug-uncontradicted-clock.md).

**Test.** `a_clock_that_falls_back_before_the_period_erases_nothing_of_a_new_meters_energy` is that case and four more. It failed without the fix, and each is now exact.

**Attack.** The sieve's contest was only read, and no other road was found.

**Cost.** None.
