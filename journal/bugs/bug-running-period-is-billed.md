# running-period-is-billed: a period that was not over was billed whole

**Fixed.** `invoices` and `export` estimated days that were yet to come, with all their standing charges, and exited with 0.

**Found by** an independent test of d9c22dcf, on real processes.

**Cause.** Only `series` asked whether the period had ended.

**Fix.** They refuse, and so do the view's downloads. `invoices --meter` still bills a household whose days are over.

**Test.** `days_that_are_yet_to_come_are_not_billed` fails without the fix.

**Cost.** Nobody gets a forecast that way any more.
