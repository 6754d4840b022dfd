# older-rows-as-last: a worker that was behind gave older rows as the last before a time

**Fixed.** `/v1/totals.csv?last=N&to=T` gave the last rows that a worker had, and no error, when it lacked overdue intervals before `T`.

**How it showed.** A worker that was one interval behind answered 200, with a row from before the range.

**Cause.** The end of a range was checked only if the range had a `from`.

**Fix.** It is checked if the range has either end, for CSV and for `/v1/energy`. With neither, the question is for the latest that the worker has, as before.

**Test.** `a_worker_that_has_fallen_behind_gives_no_older_rows_as_the_last_before_a_time` is the reproduction, and fails without the fix.

**Cost.** None.

**Attack.** The same question was put to the routes that leave gaps out, and [they still gave older rows](bug-older-rows-in-pages.md).
