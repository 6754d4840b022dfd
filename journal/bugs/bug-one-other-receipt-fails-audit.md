# A sound receipt of another interval fails an audit

**Fixed.** An audit of a named interval or a bundle said FAILED if it was given a sound receipt of another interval.

**Found by** an independent test of the readers' later fixes.

**Cause.** [The first fix](bug-other-receipt-fails-audit.md) compares receipts only with each other.

**Fix.** If nothing else is wrong, the command names the receipt's interval and exits with 3. Python raises `ValueError`.

**Test.** `test_a_sound_receipt_of_another_interval_fails_no_audit`, which was an expected failure.

**Cost.** None.

**Rerun.** The case that first showed it passes.
