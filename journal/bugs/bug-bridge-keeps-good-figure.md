# A bridged broker keeps a good figure

**Fixed.** A broker that is bridged by MQTT 3.1.1 kept the last figure as `good` after the feed had been stopped.

**Found by** an independent test of the connectors against real servers.

**Cause.** Only the expiry of MQTT 5 removes a figure.

**Fix.** A feed that stops publishes each figure as stale. That would blank a second feed's figures until the next interval, so it first listens for 4 s for another's `live`. It does so on a connection of its own, since some brokers hang up on a user who may not subscribe. [A feed that is killed](bug-killed-feed-leaves-figure.md) can do none of this.

**Test.** `test_a_feed_that_is_stopped_takes_its_figures_back_for_those_who_know_no_expiry`, which was an expected failure, and `test_a_feed_that_is_stopped_leaves_the_figures_of_another`.

**Cost.** A stop takes 4 s, and 9 s at most. Figures are stale during a restart. Two feeds need the right to read `status`. If the other is paused just then, its figures are stale until the next interval.

**Rerun.** The case that first showed it passes.
