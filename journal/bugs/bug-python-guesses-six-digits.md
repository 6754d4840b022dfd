# Python guessed at a date of six digits

**Fixed.** `start="011026"` was read as 10 January 2026, and `"2027-01 18"` as 18 January.

**Found by** an independent test of the readers' fixes, as a lead.

**Cause.** The pattern for ISO dates let each part go without its dash, and a time follow a month.

**Fix.** It takes only a year, a month with its dash, or a whole date, and a time only after the last.

**Test.** `test_a_date_that_would_have_to_be_guessed_is_refused`.

**Cost.** None.
