# withdrawn-rows-return: one liar brings back rows that the utility withdrew

**Fixed.** One operator could make `roster change` carry on rows that the utility had given up.

**How it showed.** A move waited, and was dropped with `--drop-waiting` beside a row that was then adopted. One operator went on serving the first application, and the next change had the move again. By withholding its amendments, it could have made each change fail.

**Cause.** The newest signed application counted, but honest nodes hold none once theirs is adopted. An operator that had merely missed the withdrawal would have done the same.

**Fix.** An application that adopted rows have overtaken counts only if `f + 1` operators hold it.

**Test.** `a_liar_can_neither_bring_back_rows_that_were_withdrawn_nor_stop_the_next_change_with_them`.

**Cost.** Rows that lost a race to other rows are not carried on, if fewer than three of their holders answer within 3 s of the first three answers.
