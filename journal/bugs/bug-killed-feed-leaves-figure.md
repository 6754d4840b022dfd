# A killed feed leaves a good figure beyond a bridge

**A limit.** If the feed is killed or cut off, a broker that is bridged by MQTT 3.1.1 keeps the last figure as `good`, though its status is `offline`. Bridge by MQTT 5, or heed the status or `valid_until_utc`.

**Found by** an independent test of the connectors against real servers. It is what [the fix for a stop](bug-bridge-keeps-good-figure.md) leaves.

**Cause.** Such a bridge drops the expiry, and a connection has only one last will.

**Looked at.** A will for each figure takes a connection for each, and there may be 82,000. Not to retain figures would break every subscriber that starts between two intervals. A second process that takes the figures back would pass the test, but a power cut or a broken link takes it with the first, and systemd kills both. We know of no other way.

**Why no fix can close it.** A live feed between two intervals and a killed one leave the same retained bytes, and a dead process takes nothing back. An internal review upheld that.

**Test.** `test_a_feed_that_is_stopped_takes_its_figures_back_for_those_who_know_no_expiry` pins it with `kill`: the status is `offline`, and the figure has `valid_until_utc`.
