# null-display-moves-export: a display's row without export gave one household's credit to the next

**Fixed.** Two households that had exported 48 and 36 kWh were credited 0 and 84, and no command warned. The row had `NULL` for export, and was recorded before the meter's first statement.

**Found by** an independent test of d9c22dcf, on real processes.

**Cause.** A missing export was stored as 0, and a missing ratio as 1. Those were held against the statements only when the row was recorded.

**Fix.** The stored row says which were left out, in a bit that no figure reaches. Each settlement refuses it, as `lacks_figure`, if a statement of its days has that figure. `NULL` is refused, as the manual said. Rows that were stored before are used as they were.

**Test.** `a_figure_that_a_row_left_out_is_not_taken_for_zero_once_a_statement_has_it` fails without the fix.

**Cost.** A row that was multiplied by hand, and has no `ratio`, must be given again with 1 there.

**Attack.** An independent test billed 6 kWh for 60, since the row's days had a blank statement or none. Any statement's ratio now counts, at one query for each row. `a_row_without_its_ratio_settles_no_days_that_have_no_figures` has that case.
