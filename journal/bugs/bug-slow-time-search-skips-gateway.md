# A slow search for the time passed over the only route

**Fixed.** After an outage, a meter whose UDP is blocked asked its gateway once, and spent the rest of the window on operators that it could not reach. 13 of 26 readings were late.

**Found by** an independent test of [the fix that caused it](bug-untold-meters-fill-link.md).

**Cause.** A search that has failed asks one source at a time, and the gateway is one of eight.

**Fix.** A meter that has both routes, and was told of no link, again asks all at once while a reading waits.

**Test.** `a_gateway_that_is_back_after_the_close_is_asked_for_the_time_again`. The real programs were not played again.

**Cost.** Such meters do not spare a thin link that they were not told of. The guide gives meshes `--no-direct`.
