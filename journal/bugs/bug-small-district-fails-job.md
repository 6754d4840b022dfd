# small-district-fails-job: one district that was too small failed every monthly job

**Fixed.** `gridsum office reconcile` and `series` exited with 1 for a district of 12 meters, though all others closed.

**How it showed.** In a pilot with five districts. An exit code that is always 1 hides the month in which something is wrong.

**Cause.** A district with no totals was `unknown`, whether they were missing or could never exist.

**Fix.** A district whose signed totals never say that 50 meters were enrolled is `too_small`, which is printed and exits with 0. One that has 50 and no totals still exits with 1, and so does a small one with a meter beyond its class.

**Test.** `a_district_that_is_too_small_for_totals_fails_no_monthly_job`.

**Cost.** None. Nothing could ever check such a district's statements.
