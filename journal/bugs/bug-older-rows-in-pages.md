# older-rows-in-pages: pages of totals still gave older rows as the last before a time

**Fixed.** On a worker that was behind, `last=N&to=T` still gave rows from before those N intervals in JSON, XML and signed totals, and in CSV with `allow_gaps`.

**How it showed.** A worker that was three intervals behind answered `last=2` with two rows, neither of which had been asked for.

**Cause.** The intervals were counted back from the worker's latest. [The first fix](bug-older-rows-as-last.md) only refused the answers that allow no gaps.

**Fix.** With `to`, they are counted back from the last that is published or overdue. Those that the worker lacks are left out, as any gap is.

**Test.** `where_gaps_are_left_out_no_older_rows_take_the_place_of_the_last_before_a_time` is the reproduction, and fails without the fix.

**Cost.** None.

**Attack.** Only read. Intervals that are closed and not yet overdue are still replaced by older ones, as on a worker that is well. Nothing else was found.
