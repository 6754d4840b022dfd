# A bill lags a move

**Open.** With 200,000 meters, the settlement view shows a bill for up to a minute after a move has changed it, with no mark. `office invoices` is current.

**Found by** an independent test of the pages in Chromium.

**Cause.** Answers are renewed less often the longer they take.

**A fix to try.** Show the bill's age.

**Test.** `test_a_bill_says_how_old_it_is`, which is expected to fail. It does not play that size.
