# An auditor that first started with a fast clock audited nothing

**Fixed.** An auditor with an empty record and a fast clock waited for an interval of that clock's, even once the clock was mended.

**Found by** an independent test of the clients. With a clock that was an hour fast for some seconds, it audited none of 13 intervals.

**Cause.** It chose its first interval once, by the clock.

**Fix.** Until it has recorded or passed over an interval, it goes back whenever the clock names an earlier one.

**Test.** `test_an_auditor_that_starts_with_a_fast_clock_audits_once_that_is_mended` fails without the fix.

**Cost.** None. It audits nothing until the clock is mended, and then goes back only four intervals.
