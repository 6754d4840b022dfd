# suspend-dates-reading: a reading from before a suspend was dated by what came after

**Fixed.** If a Linux meter took a reading under a clock that was ahead and was then suspended, the reading could be signed when its interval truly closed.

**How it showed.** It was a part of [slightly-early-reading](bug-slightly-early-reading.md).

**Cause.** `CLOCK_MONOTONIC_RAW` stands still in a suspend, so the operators' word seemed to have come just after the reading.

**Fix.** The time in suspends, by which `CLOCK_BOOTTIME` exceeds `CLOCK_MONOTONIC`, is added to the uptime. NTP slews both alike, so it still cannot move the uptime.

**Test.** `the_uptime_counts_a_suspend_and_neither_a_slew_nor_a_pause`, with made-up clocks. With the fix taken out it fails: the uptime is 1,001 s after an hour's suspend, where 4,601 is due. No machine was suspended. `a_reading_that_was_taken_too_soon_is_not_sent_when_its_time_is_confirmed` has the meter's side.

**Cost.** None.

**Attack.** Only read, together with the floor that a folder keeps. Nothing was found, and no machine was suspended.
