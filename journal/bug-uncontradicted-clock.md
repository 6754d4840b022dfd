# uncontradicted-clock: a wrong clock is believed if nothing contradicts it in time

**Open.** If a meter's clock is hours off and is not put back before a period is stated, energy is billed in the wrong bands, or to the wrong household, and the invoice may be called exact. Keep the clock set.

**How it showed.** It is what is left of [clock-ahead-misplaces-energy](bug-clock-ahead-misplaces-energy.md). A new meter also loses its first energy if its clock goes back before the period, and then runs on past its first points.
And a reading from a clock that is ahead is counted if no server has answered the meter until just when that interval truly closes.

**Cause.** In the load profile, a clock that is put forward looks like a gap. Points do not record whether a receipt has confirmed their time.

**Tried.** Not yet. The profile could mark the intervals whose readings were not saved in time, but an outage of the network would then mark right bills too.

**Test.** `a_clock_that_stays_ahead_moves_no_energy_between_bands_unmarked` is expected to fail.

**Cost.** None.
