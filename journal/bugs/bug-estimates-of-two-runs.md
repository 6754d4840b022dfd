# estimates-of-two-runs: two estimates for one period show the statement that came between

**Fixed.** A silent home that was sent two estimates for one period could work out a neighbour's statement that had come between them.

**How it showed.** It is what is left of [estimates-leak](bug-estimates-leak.md).

**Cause.** Invoices are computed afresh each time, from the statements that are in.

**Fix.** The sums behind the means are stored for each period, before any is used. A district's sums, or the pool's, are renewed only once 50 more meters add to them, and only if no band of 50 or more gains just a few. A district gets a mean of its own only with 50 meters beyond those that it had in the pool, and the pool does not change as it leaves. [A restore](bug-estimates-across-restore.md) is left.

**Test.** `a_silent_meters_estimates_from_two_runs_do_not_show_the_statement_that_came_between` is the reproduction. It, `means_take_in_fifty_statements_at_a_time`, `a_district_that_leaves_the_pool_does_not_show_what_it_had_in_it` and `two_runs_do_not_show_the_one_new_home_that_feeds_in_during_a_band` failed without the fix.

**Cost.** A mean can lack the last statements, mostly under 50, and keeps one that is superseded until it is renewed. So estimates depend a little on when earlier runs were made. Commands that estimate must be able to write to the database, and fail on a full disk. The means take a row in `settings` for each period.

**Attack.** It was only read: districts that leave the pool, a pool that falls back on the others' mean, runs at the same moment, and sums that are no number. Nothing was found in one topic's means. Whether two silent homes can set a mean against a growth was not tried.
