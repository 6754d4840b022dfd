# The feed sent its backlog to nobody

**Fixed.** A broker came back without its sessions, and the feed was there before the historian, which then lacked 9 of 18 intervals for good.

**Found by** an independent test of the connectors against real servers, and an independent test of the readers.

**Cause.** "No matching subscribers" was taken for delivery.

**Fix.** The feed's state notes that `intervals` has had a subscriber. From then on that answer keeps the interval owed, with a warning, and the feed is not `ready`. At first it was [not `live` either](bug-one-look-stales-feed.md). A broker need not give that answer, and does not while anyone else subscribes, so the manual also asks for a broker that keeps its sessions.

**Test.** `test_intervals_wait_for_a_historian_that_the_broker_has_forgotten`, which fails without the fix. `test_the_state_of_the_first_format_is_taken_up` opens the older state.

**Cost.** The state has format 2. One look at `gridsum/#` with a subscriber that does not stay makes a feed without a historian wait, until `mqtt.json` is removed. The feed cannot tell the two apart.

**Rerun.** The case that first showed it passes.
