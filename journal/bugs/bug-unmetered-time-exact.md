# unmetered-time-exact: a stay that was mostly unmetered was marked exact

**Fixed.** An invoice was exact although its meter knew nothing of most of the stay.

**How it showed.** 576 of 672 intervals were unmetered, in a home that had been empty before.

**Cause.** Only an estimate above 0 was marked.

**Fix.** Over a tenth of unmetered time is always marked.

**Test.** `a_stay_that_is_mostly_unmetered_is_an_estimate_though_its_home_was_empty_before`. It is the first reproduction, and fails without the fix.

**Cost.** More invoices are estimates.

**Attack.** Fifteen unmetered hours were still exact, which was run: see [short-unmetered-exact](bug-short-unmetered-exact.md).
