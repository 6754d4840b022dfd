# Two sound receipts failed an audit

**Fixed.** Given receipts of two intervals, `gridsum audit` and Python said that the first interval had failed.

**Found by** an independent test of the clients.

**Cause.** A receipt of another interval was a finding.

**Fix.** Both refuse such a set before they begin.

**Test.** `test_receipts_of_two_intervals_are_refused_and_fail_no_audit`.

**Cost.** None.
