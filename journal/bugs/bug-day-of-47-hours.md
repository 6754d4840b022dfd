# Where summer time skips the hour before midnight, a day had 47 hours

**Fixed.** A day ends where the next date starts.

**Found by** an independent test of the billing office.

**How it showed.** In America/Nuuk, `totals_by_day` gave 27 March 2026 47 intervals, and a null `net_wh`.

**Cause.** The same time tomorrow did not exist, and was moved on to the day after.

**Fix.** As above. Stored labels are made afresh.

**Test.** `a_day_keeps_its_length_before_one_whose_last_hour_is_skipped` fails on the earlier program. Its script passes, with `GRIDSUM_ACCEPT_ONE_DISK` set, since it has one disk.

**Cost.** The table `intervals` is rewritten once.
