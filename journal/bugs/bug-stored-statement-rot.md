# stored-statement-rot: a flipped bit in the database was billed as exact

**Fixed.** If a bit of a stored statement's figure flipped, the invoice and the export had the wrong figure, and were not marked.

**How it showed.** By reading, and then in a test that turns 400 kWh into 912. A home that checked its invoice would have seen it.

**Cause.** SQLite has no checksums, and a statement that was read back only had to fit its calendar.

**Fix.** Its meter, days, metered intervals and sums are stored beside it too. A run stops, and names the meter, if the two differ. This covers what a period's own statements bill. It does not cover the count of gaps, the other tables, or a later statement's share, which is marked.

**Test.** `a_statement_that_is_damaged_in_the_database_is_not_billed`, which failed without the fix.

**Cost.** Each run reads five more columns. A damaged row stops its period's runs until a backup is restored or the row is deleted, after which the meter is called again.

**Attack.** A flipped bit in [the count of gaps](bug-stored-gaps-rot.md) took the mark away. That was run, and has been fixed since. By reading, one in a figure, a band, the meter or the days stops the run, unless the statement carries a blank stay and so is marked.
