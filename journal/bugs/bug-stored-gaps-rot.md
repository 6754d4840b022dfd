# stored-gaps-rot: a flipped bit in the database could take an invoice's mark away

**Fixed.** If a bit flipped in a stored statement's count of gaps, an invoice that should have been marked could be called exact.

**How it showed.** It is what was left of [stored-statement-rot](bug-stored-statement-rot.md). A count of 256 became 0, and the export said that nothing was estimated.
By reading, a damaged figure of a later statement also changed the share that a blank stay gets of it, which is marked.

**Cause.** No column held the count a second time, and a run does not check signatures.

**Fix.** Each row of `statements` has a checksum of its period, its statement and its believed intervals. A run that bills from a row that does not match stops, and names the meter. That includes a later statement which carries a blank stay.
`over_class`, the earlier periods' statements and the other tables [came later](bug-stored-rows-rot.md).

**Test.** `a_statement_whose_count_of_gaps_is_damaged_is_not_billed_as_exact` was the expected failure. It now also runs on PostgreSQL.

**Cost.** Eight bytes a row, and a hash for each statement that is stored or billed. The schema's version is 3, and a database of an earlier one is refused.

**Attack.** Single bits were flipped all over the rows of an SQLite file, one in each byte of its statements, among them a marked one. No damaged row gave a wrong exact invoice. [A damaged index did](bug-index-hides-rows.md), which is fixed.
