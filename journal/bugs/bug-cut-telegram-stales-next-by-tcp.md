# From a slow socket, half a telegram costs the next one too

**Open.** With `--tcp` and one telegram in 30 s, half a telegram just before a close has the next one skipped too, which costs two readings. Have the dongle pass on every telegram.

**Found by** an independent check of the meter's fixes. It is left over from [slow-dongle-loses-intervals](bug-slow-dongle-loses-intervals.md).

**Cause.** The cut shows only as the next telegram begins, which by then may be a minute old. Only MQTT is opened anew in a lull.

**Tried.** Nothing was built. A socket could be opened anew after 2 s of silence too.

**Test.** `half_a_telegram_from_a_slow_socket_does_not_make_the_next_stale` is expected to fail.
