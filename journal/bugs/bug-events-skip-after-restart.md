# A subscriber of events lost intervals after a restart

**Fixed.** A node that caught up sent `/v1/events` out of order, and a subscriber that reconnected just then lost the intervals that were overtaken.

**Found by** an independent test of earlier checks' leads, in 2 runs of 7.

**Cause.** An event's id says nothing of the gaps before it.

**Fix.** While a node is not level with its peers, no event overtakes another. If the committee itself publishes out of order, the event goes out at once, and a bare `id` after it names the last interval before the gap. An event's own id stays its interval, since programs may rely on that.

**Test.** `a_node_that_catches_up_sends_its_events_in_order`, and `a_subscriber_that_resumes_gets_the_interval_that_a_later_one_had_overtaken`, whose client now heeds a bare `id` as the standard says.

**Cost.** A client that reconnects across such a gap gets the later intervals twice.

**Rerun.** The case that first showed it passes, once its ceremony is given `--no-anchor`. It is a race, and was played once.
