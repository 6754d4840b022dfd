# equal-readings-show: two reports for a forgotten interval showed whether their readings were equal

**Fixed.** Whoever set a meter's clock and kept its receipts from it could have it sign one interval many times, and saw which of those quarter hours had the same reading.

**How it showed.** In an attack on [spent-runs](bug-spent-runs.md). An interval was signed, pushed out by a dozen other dates, and shown again. With the same reading the two reports were the same bytes.
The operators' word on the time did not stop it, since the dates can all lie in the past.

**Cause.** A report's nonce comes from the key, the interval and the reading, so that a retry is the same bytes. And a meter could forget any interval after its newest receipt.

**Fix.** An interval that the operators' word has dated has truly come, as one with a receipt has. So the gaps before it are joined, and it is never forgotten.
Only a reading whose caller vouches for its interval can still be forgotten. A meter whose [records are rolled back](bug-restored-meter-signs-twice.md) shows the same one bit.

**Test.** `a_clock_that_is_behind_cannot_have_an_interval_forgotten_and_signed_again` failed without the fix.

**Cost.** None. The record's format is the same.

**Attack.** By reading, no interval that honest operators have dated can be forgotten. But the fix trusts that word for good, and in a test three retired keys [silenced a meter for years](bug-retired-keys-date-reading.md).
