# A meter whose row was lost was said not to be enrolled

**Fixed.** If the office's table of enrolments or its index had lost a meter's only row, `invoices --meter` said that the meter was not enrolled, and the view that it had no invoice.

**Found by** a reading of the fixes for [the index](bug-index-hides-rows.md) and [the table](bug-table-loses-rows.md), which had admitted it.

**Cause.** Only a run over all meters counted the rows.

**Fix.** Before it finds no invoice, the office counts the table's rows, and looks for the meter without the index. If either shows damage, it says so.

**Test.** `a_damaged_index_leaves_no_meter_out_of_a_run` and `a_lost_row_leaves_no_meter_out_of_a_run` now ask for the lost meter too, on both databases. They fail without the fix.

**Cost.** Asking for a meter that is not enrolled scans `enrolments` twice.
