# estimates-across-restore: estimates from before and after a restore show the statement that came between

**Open.** If the database is restored to before a run of invoices, a silent home that is sent estimates from that run and a later one can work out a neighbour's statement, if it knows that only that one came between. Back up after a run, before its estimates are sent.

**How it showed.** It is what is left of [estimates-of-two-runs](bug-estimates-of-two-runs.md).

**Cause.** The means that have been used are kept in the database, and go back with it.

**Tried.** Storing the means, which holds without a restore. With one, the office sees the same database whether or not the first run was made. So its means would have to follow from the statements alone, and be the same for any two sets that differ by one. Then they are the same for all sets, and are no estimate.

**Test.** `estimates_from_before_and_after_a_restore_do_not_show_the_statement_that_came_between` is expected to fail.

**Cost.** None.

**Attack.** The argument was read, and holds while the database is all that the office remembers. Noise would blur the statement, and not hide it. The remedy works only if the backup is taken after the run.
