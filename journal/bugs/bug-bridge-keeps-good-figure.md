# A bridged broker keeps a good figure

**Open.** A broker that is bridged by MQTT 3.1.1 keeps the last figure as `good` after the feed has stopped. Bridge by MQTT 5, or heed `valid_until_utc`.

**Found by** an independent test of the connectors against real servers.

**Cause.** Only the expiry of MQTT 5 removes a figure.

**A fix to try.** Publish stale figures on SIGTERM. But one of two feeds would then blank the other's until the next interval, and a killed feed can publish nothing. Not built.

**Test.** `test_a_feed_that_is_stopped_takes_its_figures_back_for_those_who_know_no_expiry`, which is expected to fail.
