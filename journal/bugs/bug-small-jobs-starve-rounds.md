# small-jobs-starve-rounds: a stream of small applications could take the cores from the rounds

**Fixed.** Whoever had the utility's key could keep nodes deriving pads at a higher priority than they verify reports, by replacing a small application again and again.

**How it showed.** By reading the fix of [starved-pads](bug-starved-pads.md), and then in the test below. It was not played against real nodes.

**Cause.** Each job of up to 256 meters had a thread of its own at niceness 0, and ran to its end even if it was given up. Verifying runs at niceness 10. A node starts up to five jobs a second, if its register confirms their rows.

**Fix.** At most 1,024 meters' pads are derived at the usual priority in ten minutes. Further jobs go to the threads of lowest priority. Pads that were carried over do not count.

**Test.** `a_stream_of_small_jobs_is_left_to_the_threads_of_lowest_priority`. It fails without the fix.

**Cost.** After so many, a small change on a busy machine is slow again for up to ten minutes.

**Attack.** Only read. The allowance starts anew with the process, which the utility's key cannot bring about. Nothing was found.
