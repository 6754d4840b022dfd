# index-hides-rows: one flipped bit in an index hid a move, or left meters out of a run

**Fixed.** If an index of the office's database lost an entry, one exact invoice could bill two households, or a run could leave meters out and still succeed.

**How it showed.** In an attack on [stored-rows-rot](bug-stored-rows-rot.md), which flipped single bits of an SQLite file. Of 7,238, two hid a move, and 109 left meters without an invoice.

**Cause.** A checksum shows that a row has changed, but not that a query has missed it. Every query of moves and enrolments went by their index.

**Fix.** A run reads the moves of its period, and of the three before, from the table itself, and adds them to those that the index gives.
A run over all meters first counts the period's enrolments in the table. If it has found fewer by its end, it fails and says so.

A call still goes by the index. A meter that is not told of a move states both households as one, and their invoices are apportioned and marked.
`invoices --meter` [has since followed](bug-lost-row-denies-enrolment.md).

**Test.** `a_damaged_index_hides_no_move` and `a_damaged_index_leaves_no_meter_out_of_a_run`, each on SQLite and on PostgreSQL. All four fail without the fix.
The 7,238 flips were run again. None gave a wrong exact invoice, and no run that succeeded left a meter out. In 202 the output differed otherwise, which was not looked into.

**Cost.** Each pass over all meters scans `enrolments` once more, which took 0.2 s for two million rows of SQLite in memory. A run holds four periods' moves in memory. A damaged move now also stops single invoices of the next three periods.
A run fails if an enrolment of its period is taken back while it runs, and must be run again. No format has changed.

**Attack.** Someone else flipped 4,191 bits of a new SQLite file of 60 meters, in the indexes and in the headers of pages. None gave a wrong exact invoice, or left a meter out.
In 569 the output differed otherwise, as in the 202 above, which were not themselves run again. All were in the index of `statements`, and every invoice that had changed was marked as an estimate.
A statement that the index hides counts as not sent. By reading, its meter is then called again.

Three more bugs showed, which are fixed. A larger file [billed statements twice](bug-index-repeats-rows.md), the index of settings [could hide the means](bug-index-hides-means.md), and on PostgreSQL [the table itself lost rows](bug-table-loses-rows.md).
Thirty flips in PostgreSQL's indexes of moves and enrolments each stopped the run, or changed nothing.

With those fixes, runs over 20,000 meters were repeated on both databases while meters were enrolled, changed district or were removed, from before, in and after the period, and while moves were given and taken back.
All that succeeded had the right number of exact invoices. Runs failed only while a removal from before the period was stored, as the cost says. That takes an office that is catching up, or a period that has yet to begin.
By reading, a move that is taken back still cuts the invoices of a run that had begun, and of the view until its overview is renewed. Keep.
