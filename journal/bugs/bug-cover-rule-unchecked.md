# Readers in Rust do not check the rule on cover

**Open.** If five operators sign a total over one meter, `gridsum totals` and the feed give it as verified. Python, the page and the audit refuse it.

**Found by** an independent test of the readers.

**Cause.** In Rust only the audit applies the rule.

**A fix to try.** Apply it in `Reader`, but leave the audit a way to fetch such totals and fail them.

**Test.** `a_signed_total_over_one_meter_is_refused`, which is expected to fail.
