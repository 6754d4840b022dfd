# From a slow socket, half a telegram cost the next one too

**Fixed.** With `--tcp` and one telegram in 30 s, half a telegram just before a close had the next one skipped too, which cost two readings.

**Found by** an independent check of the meter's fixes. It was left over from [slow-dongle-loses-intervals](bug-slow-dongle-loses-intervals.md).

**Cause.** The cut showed only as the next telegram began, which by then might have been a minute old. Only MQTT was opened anew in a lull.

**Fix.** That rule now holds for sockets and ports too. Their lull is 5 s and not 2, so that TCP can send a lost piece again.

**Test.** `half_a_telegram_from_a_slow_socket_does_not_make_the_next_stale`. As an expected failure it gave both telegrams in one read after 60 s, which is just how a backlog looks, and must stay refused. It now has the 30 s between them, and stands in for the socket. So `a_slow_socket_that_is_opened_as_a_source_ends_in_a_lull_after_half_a_telegram` has a real one, with the real waits. No test has a slow serial port.

**Cost.** One connection for each telegram of a dongle with 12 s or more between them. Such a telegram is lost if it stalls for 5 s.

**Rerun.** A real meter read a socket with a telegram in 30 s, one of them cut 2 s before a close. It was saved in three intervals of three, and the program before the fix in one. MQTT now shares the code, and no slow broker was run again.
