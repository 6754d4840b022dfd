# follow-never-prints-slow-gap: `totals --follow` never printed an overdue interval that took 2 s to fetch

**Fixed.** With 24 districts, 100 ms from the operators, an interval that had been passed over stayed so for good.

**Found by** an independent test of d9c22dcf, on real processes.

**Cause.** Each try was given up after 2 s, so as not to hold up the new interval, and the next began afresh.

**Fix.** The try goes on in the background, and its result comes before a later interval.

**Test.** `a_reader_that_follows_prints_an_overdue_interval_though_it_takes_seconds_to_fetch` fails without the fix.

**Cost.** None.
