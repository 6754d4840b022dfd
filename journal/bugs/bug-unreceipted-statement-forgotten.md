# unreceipted-statement-forgotten: a meter forgot statements that had no receipt

**Fixed.** If calls reached a meter and its statements did not reach the office, it dropped the oldest after six.

**How it showed.** Of eight weeks, the first two never arrived.

**Cause.** The oldest statement made room for a new one, with a receipt or without.

**Fix.** A billing session declines to make another, since the profile can wait. A statement for a former office key may still make room. `Meter::answer`, whose caller takes the statements itself and has no way to bring receipts, is as before.

**Test.** `a_statement_without_a_receipt_is_never_forgotten`. It is the first reproduction, and fails without the fix.

**Cost.** Six statements that the office refuses for good would stop that meter's bills.

**Attack.** By reading, a statement for a former key could make room unsent, although `--former-key` would take it. It is now [sent once more](bug-recall-misses-statements.md) first, like any other.
