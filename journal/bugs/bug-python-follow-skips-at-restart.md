# python-follow-skips-at-restart: Python's `follow` skipped intervals at a restart

**Fixed.** A reader that resumed `after` the last interval that it had stored never got five that had been passed over.

**Found by** an independent test of d9c22dcf, on real processes.

**Cause.** Totals can be published out of order. Only the process knew its gaps, and one number cannot name them.

**Fix.** With `after`, intervals come in order: one that is overdue is waited for during 24 intervals or two notices. At its start the reader also takes up each of the last 96 that is still unpublished, which an earlier run must have passed over.

| considered | why not |
|---|---|
| a point to resume from, with each table | Programs that follow the manual would go on losing intervals. |
| only looking back | It misses a gap that is published while the reader is down. |
| giving the last 96 again | Every restart would repeat a day. |

**Test.** `test_a_reader_that_resumes_gets_no_interval_before_an_overdue_one` and `test_a_reader_that_resumes_beyond_a_gap_gets_it_once_it_is_published`. Both fail without the fix.

**Cost.** After a stall, such a reader gets the present interval only after the delayed ones. An interval is still missed if it was passed over, by a run without `after` or after that wait, and is then published while no reader runs.
The look back is not repeated if the network is down at the start.
