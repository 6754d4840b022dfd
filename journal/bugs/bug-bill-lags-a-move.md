# A bill lagged a move

**Fixed.** With 200,000 meters, the settlement view showed a bill for up to a minute after a move had changed it, with no mark.

**Found by** an independent test of the pages in Chromium.

**Cause.** Answers are renewed less often the longer they take.

**Fix.** The bill had used the moves of the kept overview. It now reads them afresh, and keeps only the means for estimates. The page says when it was fetched.

**Test.** `test_a_bill_says_how_old_it_is`, which was expected to fail, and `test_a_bill_follows_a_move_and_its_undoing_at_once`. Neither plays that size, and that was not played again.

**Cost.** Each bill scans the recent moves.
