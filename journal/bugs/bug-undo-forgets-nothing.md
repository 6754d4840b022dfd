# undo-forgets-nothing: `--undo` claimed rows that the office never had

**Fixed.** With a slip in the day or the meter, it printed "Forgot 1 move(s)" and exited with 0, while the wrong row went on splitting the invoice.

**Found by** an independent test of d9c22dcf, on real processes.

**Cause.** It counted the file's rows, and not those that were deleted.

**Fix.** A move or a display's row that is not recorded is a bad row.

**Test.** `undoing_a_row_that_is_not_recorded_says_so` fails without the fix.

**Cost.** To undo a file twice exits with 1.
