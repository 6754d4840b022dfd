# With a dongle at 30 s, one bad telegram or a restart cost two intervals

**Fixed.** The sound telegram after a damaged one was thrown away too, and so was the first without a checksum after a restart.

**How it showed.** An independent test of the clients lost 18 of 18 readings around such a close.

**Cause.** Only a good telegram had the input opened anew, so the next could have waited for 60 s. And a telegram without a checksum needs both neighbours.

**Fix.** A damaged telegram has an ageing input opened anew. A slow MQTT dongle is subscribed to anew 2 s after each telegram, which covers one that is lost or cut short. After a restart, the last sample of the process before is the first neighbour.

A timer at the tolerance would have reconnected just as the next telegram came. Sparing telegrams that carry their own time would have let whoever sets the clocks shorten a reading.

**Test.** `a_slow_dongles_damaged_telegram_does_not_make_the_next_stale` and `the_first_telegram_after_a_restart_ends_an_interval_if_it_follows_the_last_before` fail without the fix.

**Rerun.** Eight real meters read Mosquitto, with a damaged, lost or cut telegram or a restart just before a close. Seven lost that reading before, and none does now. Only this run covers the new subscription.

**Cost.** One connection to the broker for each telegram of a slow dongle. See also [a damaged digit](bug-bad-digit-takes-neighbour.md) and [a cut telegram by TCP](bug-cut-telegram-stales-next-by-tcp.md).
