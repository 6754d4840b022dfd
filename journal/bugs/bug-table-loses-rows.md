# table-loses-rows: one flipped bit in a table of PostgreSQL hid a move, or left a meter out of a run

**Fixed.** If a row went from the office's table of moves or of enrolments, one exact invoice could bill two households, or a run could leave a meter out and still succeed.

**How it showed.** In an attack on [index-hides-rows](bug-index-hides-rows.md), which flipped bits in the files of PostgreSQL 15, with its default of no checksums. It aimed at the headers of pages and rows.
Of 15 flips in `moves`, seven gave a wrong exact invoice. Of 15 in `enrolments`, seven left a meter out.

**Cause.** There one bit makes a row invisible to the index and to a scan alike, and the row's checksum goes with it.

**Fix.** Each move is also stored in `move_copies`, and a run takes the moves of both tables. A setting counts the rows of `enrolments`, and a run over all meters stops at once if the table has fewer.

A call still goes by `moves` alone, so a meter may state two households as one, whose invoices are apportioned and marked. `invoices --meter` [has since followed](bug-lost-row-denies-enrolment.md).

**Test.** `a_lost_row_hides_no_move` and `a_lost_row_leaves_no_meter_out_of_a_run`, each on SQLite and on PostgreSQL. All four fail without the fix.
The 30 flips were run again. Each stopped the run, or changed nothing.

**Cost.** The schema's version is 5, and a database of an earlier one is refused. Each move is written and read twice, which was not timed.
Only `moves --undo` forgets a move: deleting its row of `moves` no longer does.

**Attack.** Someone else tried to make a sound office stop, on both databases. The moves of 3,000 meters were given twice, undone and given again. A command that gave them raced one that undid them, ten times, and in eight both were killed at some point.
Two offices were killed twelve times while they stored amendments that removed, returned, added and rekeyed meters, with a run beside them. The two tables of moves always had as many rows, the count was always the table's, and no run stopped.
The repairs of a damaged move and of a damaged statement still work as the documents say, and so does a restore. A damaged copy changes no invoice. It is not reported, and giving the file again does not mend a copy's checksum.

The table `settings` can lose a row too. That was played by deleting it, on both databases.

| the lost row | what came of it | mend | test, which fails without it |
|---|---|---|---|
| A period's means | They were made afresh, so a silent home's two estimates could show a neighbour's statement. | They are stored in two rows, and a run puts back the one that is missing. That doubles their size. | `a_lost_row_hides_no_means` |
| The count of adoptions | The office went through all amendments again, and on the way set aside the sound statement of a meter whose key had changed twice. | It then judges statements only after the last amendment that it has fetched. | `a_lost_count_of_adoptions_costs_no_statement` |
| The count of enrolments | No invoice changed. The count starts again from 0, so a second loss can go unnoticed. | None. | |

Someone else read these two mends, and ran their tests on both databases. With its mend switched off, `a_lost_count_of_adoptions_costs_no_statement` fails on both, since meter 4's statement is gone. No new damage was tried.
By reading, neither mend can stop a sound office, and a database that has only the first row of its means gets the second at the next run. If both rows are lost, the means are still made afresh. Keep.
