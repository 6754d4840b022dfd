# index-hides-rows: one flipped bit in an index hid a move, or left meters out of a run

**Fixed.** If an index of the office's database lost an entry, one exact invoice could bill two households, or a run could leave meters out and still succeed.

**How it showed.** In an attack on [stored-rows-rot](bug-stored-rows-rot.md), which flipped single bits of an SQLite file. Of 7,238, two hid a move, and 109 left meters without an invoice.

**Cause.** A checksum shows that a row has changed, but not that a query has missed it. Every query of moves and enrolments went by their index.

**Fix.** A run reads the moves of its period, and of the three before, from the table itself, and adds them to those that the index gives.
A run over all meters first counts the period's enrolments in the table. If it has found fewer by its end, it fails and says so.

A call still goes by the index. A meter that is not told of a move states both households as one, and their invoices are apportioned and marked.
`invoices --meter` may still find no invoice for a meter that the index has lost.

**Test.** `a_damaged_index_hides_no_move` and `a_damaged_index_leaves_no_meter_out_of_a_run`, each on SQLite and on PostgreSQL. All four fail without the fix.
The 7,238 flips were run again. None gave a wrong exact invoice, and no run that succeeded left a meter out. In 202 the output differed otherwise, which was not looked into.

**Cost.** Each pass over all meters scans `enrolments` once more, which took 0.2 s for two million rows of SQLite in memory. A run holds four periods' moves in memory. A damaged move now also stops single invoices of the next three periods.
A run fails if an enrolment of its period is taken back while it runs, and must be run again. No format has changed.
