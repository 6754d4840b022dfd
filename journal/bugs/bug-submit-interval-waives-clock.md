# The manual's advice to scripts waived the check of the clock

**Fixed.** A script that went on to new readings after an outage had to give `submit --interval`, which vouches for the interval. If it took that from a clock that someone had set, one time's energy counted as another's.

**Found by** an internal review of the limits.

**Fix.** `submit --at TIME` names the measurement. It can be repeated at any time, and the operators date it as they do a sample. The uptime that a time meant at its first try is kept in `first-tries.json`. Otherwise a measurement from under a clock that was ahead would pass on a retry, once that time had truly come.

`--interval` still vouches, for callers that know better than the clock.

**Test.** `to_name_the_time_waives_no_check_of_the_clock`, `readings_that_name_their_time_count_once_whether_or_not_they_are_repeated` and `a_retry_after_the_clock_has_been_mended_means_the_same_moment`.

**Cost.** One more write for each such reading. A first try that comes only after the clock was set cannot know that it was.
