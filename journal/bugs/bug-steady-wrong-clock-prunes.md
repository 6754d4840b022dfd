# A clock that stayed a week ahead removed every receipt

**Fixed.** `run` pruned by any clock that nobody had set for ten minutes.

**How it showed.** An independent test of the edges of the promises lost four receipts that were eleven minutes old.

**Cause.** A steady clock was taken for a right one.

**Fix.** Ages go by the earlier of that clock and the operators' word, carried along the uptime.

**Test.** `a_clock_that_is_steadily_ahead_removes_no_reading`.

**Rerun.** The first script passes, unchanged.

**Cost.** With no word from the operators since the boot, nothing is removed by the clock.
