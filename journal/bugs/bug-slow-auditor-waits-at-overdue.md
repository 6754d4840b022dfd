# An auditor with a slow clock waited at an overdue interval

**Fixed.** While one interval was overdue, an auditor whose clock was slow audited no later one, and lost those that were pruned meanwhile.

**Found by** a test of [the fix for a right clock](bug-stuck-interval-stops-auditor.md). It lost seven audits.

**Cause.** It looked for later totals only once its own clock called the interval overdue.

**Fix.** It looks after every wait that brings nothing. Later totals that verify show that the interval is overdue, whatever the clock says.

**Test.** `an_auditor_whose_clock_is_a_day_slow_passes_over_an_overdue_interval_too` fails without the fix.

**Cost.** While it waits for the next totals, it asks each operator for its latest every 30 s. With a slow clock, each overdue interval costs it those 30 s.
