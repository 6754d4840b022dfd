# A subscriber of events loses intervals after a restart

**Open.** A node that catches up sends `/v1/events` out of order, and a subscriber that reconnects just then loses the intervals that were overtaken. Ask for any interval that is missing.

**Found by** an independent test of earlier checks' leads, in 2 runs of 7.

**Cause.** An event's id says nothing of the gaps before it.

**A fix to try.** Hold events back while the node has not caught up, or let the id name the last interval with no gap before it.

**Test.** `a_subscriber_that_resumes_gets_the_interval_that_a_later_one_had_overtaken`, which is expected to fail.
