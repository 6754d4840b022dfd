# A row with empty registers passed for a sign of life

**Fixed.** With `--paced-by-use`, a script that wrote `TIME,,` while its sensor was away had its last good row repeated.

**How it showed.** An independent test of the edges of the promises saw 211, 0 and 1,045 Wh signed for 410, 400 and 446.

**Cause.** Empty cells were dropped before a line's cells were counted. A unit test even had `20,,` for a sign.

**Fix.** Only a line with no separator is a sign. Any other row without registers is unusable, and ends the repeats until the next good one. So does a time that has lost digits, which passed for a clock that was set back.

**Test.** `a_row_with_empty_cells_or_a_piece_of_one_is_no_sign_of_life` fails without the fix.

**Rerun.** The first script passes, unchanged.

**Cost.** A script that wrote its signs as `TIME,,` must leave the commas out.
