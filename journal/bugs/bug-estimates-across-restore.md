# estimates-across-restore: estimates from before and after a restore showed the statement that came between

**Fixed.** If the database was restored to before a run of invoices, a silent home that was sent estimates from that run and a later one could work out a neighbour's statement.

**How it showed.** It was what was left of [estimates-of-two-runs](bug-estimates-of-two-runs.md).

**Cause.** The means that had been used were kept in the database, and went back with it. The office then saw the same database whether or not the first run had been made.

**Fix.** The means go into [the journal](../office-journal.md) before any is used, and no estimate is made from a database that is behind it.

**Test.** `estimates_from_before_and_after_a_restore_do_not_show_the_statement_that_came_between`, on both databases. Before the fix, the estimate went from 400 kWh to 392.

**Cost.** A command that estimates must be able to write to the journal.
