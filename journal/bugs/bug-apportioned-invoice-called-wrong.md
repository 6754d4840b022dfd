# apportioned-invoice-called-wrong: a right share failed the home's check

**Fixed.** After a move in a period's first or last six days, both right invoices failed the home's check.

**How it showed.** It said that they were for other days.

**Cause.** The check wanted the statement's own stay.

**Fix.** It works out the share with the function that the office uses, and says which days the share is for.

**Test.** `a_right_share_of_a_statement_passes_its_homes_check`. It is the first reproduction, and fails without the fix.

**Cost.** None.

**Attack.** Its tests were run again under load. The code was only read, and no other road was found.

**Attack by running.** In 18 fresh towns of real meters, each invoice was checked against the last statement that its meter had sent for those days. All 4,347 passed where the meter had one key throughout, and 473 of those were shares. Where it was enrolled, removed or given another key on the way, 51 of 376 did not, and each was marked as an estimate. That was [cut-down-invoice-called-wrong](bug-cut-down-invoice-called-wrong.md).
