# bench-time-takes-share: days on a test bench take a share of a new meter's first whole period

**Fixed.** If a meter took samples for days before it was fitted and enrolled, and its first stay was blank, a part of the next period's energy was billed to nobody.

**How it showed.** In an attack on [shelf-time-takes-share](bug-shelf-time-takes-share.md). A meter ran for four days on a bench, and then for eight in a home that used 768 kWh. Its two invoices came to 512 kWh. The statements were made by hand.

**Cause.** A blank stay with at most a day of gaps is taken to have measured the home. Its days without enrolment get their share of the next statement, which is not believed.

**Fix.** Nothing is carried that began over a day before the enrolment, whatever its gaps. No statement tells a bench from a home, so the exception for a meter that seemed to be measuring is gone.

**Test.** `time_on_a_test_bench_takes_no_share_of_the_next_statement` is the reproduction, and failed without the fix. The next week is now billed its exact 672 kWh.

**Cost.** A blank first stay of a meter that was fitted over a day before its enrolment [stays an estimate](bug-blank-last-stay.md), where it had a share. Up to a day without enrolment [can still take a share](bug-last-bench-day-takes-share.md), on invoices that are marked. Calls take one look-up fewer.

**Attack.** It was only read, with the meter's rule for what it carries. A carry that is dropped leaves its stay an estimate and the next statement whole, and any share is marked.
