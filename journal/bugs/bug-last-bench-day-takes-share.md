# A meter's last day before its enrolment takes a share of its next statement

**A limit.** If a meter ran idle for up to a day before it was enrolled, and its first stay is blank, that time takes a share of the next statement, so two marked invoices are too low. Start a meter when it is enrolled, or settle by the display.

**Found by** a reading of [bench-time-takes-share](bug-bench-time-takes-share.md), which had admitted it.

**How it showed.** In the office's tests, a home that took 768 kWh in eight days was billed 683.

**Cause.** A statement is believed only for the time in which its key was enrolled, and is cut in proportion. A day before the enrolment may be carried, since a meter is fitted before it is enrolled.

**Looked at.** No statement tells an idle day on a bench from a day in the home. To carry nothing would leave every new meter's first days an estimate. Nothing was built.

**Judged again.** A fix was designed in which a day before the first enrolment takes no share. [An internal review refused it](../conserving-energy.md#what-an-internal-review-changed): the commonest such day is that of a reader on a meter which the former system still bills, and it would be billed twice. The review upheld the limit.

**Test.** `a_last_day_on_a_test_bench_takes_one_days_share_of_the_next_statement_until_the_display_is_read` pins the edge: one day's share, on marked invoices, and all 768 kWh after the row.
