# deep-queue-after-outage: a full mesh with a deep queue loses readings if all its meters send at once

**Open.** If 2,000 meters on 150 kbit/s all send within 8 s, the link queues for 30 s and two operators are faulty, some readings can be late. Their meters are told so.

**How it showed.** On real nodes with two killed, 90 were lost. The same run lost none behind a queue of 2 s. In simulated time two seeds of twelve lost 11 and 1. With 800 meters none is lost.
Since [late answers to probes draw no copy](bug-volunteer-inherits-backoff.md), 36 seeds lose none beside dead operators, and two lose 6 and 2 beside liars. Real nodes were not run again.

**Cause.** It was not traced. A meter's later turns last a sixth of the time left, which is less than this queue. So probes and copies probably go out while their answers still wait.

**Not yet tried.** Longer turns for a meter that has seen a long round trip.

**Test.** `a_deep_queue_loses_none_of_two_thousand_that_send_within_eight_seconds_on_any_seed` is expected to fail.
