# cut-down-invoice-called-wrong: a home's check called an honest estimate wrong

**Fixed.** If a meter was enrolled, removed or given another key during a period, the home's check could print "WRONG" for its honest invoice, and exit with 1.

**How it showed.** In 18 towns of real meters, [51 of 376](bug-apportioned-invoice-called-wrong.md) such invoices failed. Of those, 48 were the statement cut down to its key's intervals, and 3 were estimates from peers in the place of a statement that was not believed.

**Cause.** The office [believes a key only while it is enrolled](bug-unenrolled-time-believed.md). A home's folder does not say when that was, so the check could not know, and said "wrong".

**Fix.** It now says that it cannot tell, says why, and exits with 3, in two cases. The invoice must be marked as an estimate in both.
Either it passes the whole check once the statement is cut down by its `unmetered_intervals`, with the office's own function. Or its `basis` says that no statement was used, and its meter, dates and sums are right.
No invoice passes that did not before. In the same towns, each of the 51 is now one of these cases.

**Test.** `statements_reach_the_office_by_every_way_and_a_home_checks_its_invoice` runs the command on the second case, and fails without the fix.
`a_home_cannot_tell_whether_its_statement_was_rightly_cut_down` has the office's invoices of both cases, and wrong ones, which stay wrong. It calls the new code, so it does not build without it.

**Cost.** A utility that falsely claims one of these grounds gets "cannot tell" where it got "wrong". The home must then ask when its key was enrolled.

**Attack.** Someone else read the change, and ran its two tests. No new invoices were tried.
By reading, no more invoices pass: the grounds are looked at only once the check has failed, and lead only to an error. No value of `unmetered_intervals` overflows or divides by 0.
An estimate of any size gets "cannot tell" if it names such a basis and its sums are right, which is the cost above. With `--json`, that answer prints no JSON. Keep.
