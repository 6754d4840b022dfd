# A sound receipt of another interval fails an audit

**Open.** An audit of a named interval or a bundle says FAILED if it is given a sound receipt of another interval. The line above names that cause.

**Found by** an independent test of the readers' later fixes.

**Cause.** [The first fix](bug-other-receipt-fails-audit.md) compares receipts only with each other.

**A fix to try.** Refuse such a receipt before the audit, in Rust and in Python.

**Test.** `test_a_sound_receipt_of_another_interval_fails_no_audit`, which is expected to fail.
