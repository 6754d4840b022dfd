# The status stayed `live` without a feed

**Fixed.** After a power cut of the feed and the broker, the retained status said `live` for good, even beside a restarted feed that had no totals.

**Found by** an independent test of the connectors against real servers, and an independent test of the readers.

**Cause.** `live` had no expiry, and a feed wrote no status before its first figures.

**Fix.** `live` expires with the figures, and a feed without totals says `stale`.

**Test.** `test_live_ends_with_the_figures_and_a_feed_without_totals_says_stale`, which fails without the fix.

**Cost.** After such a cut there is no status until the feed returns.

**Rerun.** The case that first showed it passes.
