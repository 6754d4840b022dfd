# Running submit again after exit code 3 put one reading into two totals

**Fixed.** A retry without `--interval` took whichever interval had closed last by then.

**How it showed.** An independent test of the meters lost the answers to 1,000 Wh, and followed the guide after the next close. Both totals had the 1,000 Wh, and the true 30 were refused.

**Cause.** Nothing tied a retry to its first try. `request` and the C library name their interval, so they never had the fault.

**Fix.** [The folder remembers the reading that lacks an answer](../retries-of-submit.md), and the next command is about that one.

**Test.** `a_retry_after_later_intervals_have_closed_counts_once`, `a_reading_that_is_never_retried_holds_up_only_the_next` and `a_reading_that_can_get_no_answer_holds_up_no_later_one_for_good` fail without the fix.

**Rerun.** The first script was played twice, and nothing counted twice. By itself it passed. Beside a build and three other committees, its retry ran out of its 4 s too. The next reading was then refused, as designed, and the script counts a missing one as a failure.

**Cost.** One more synced write. A script that never retries has its next reading refused after each exit code 3, unless it gives `--interval`.
