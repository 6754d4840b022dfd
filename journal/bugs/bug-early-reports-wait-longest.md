# early-reports-wait-longest: in a backlog, many of the first reports were certified last

**Fixed.** No reading was lost. But those meters asked other relays meanwhile, which lengthened the backlog.

**How it showed.** We read the queue, to learn why each meter of a full burst sent its report three times.

**Cause.** A relay puts off verifying its own reports until a peer has passed them, and then queued them behind all that had come since. It is one of the first three checkers of 3/7 of them.
And an operator stepped in for another only when it had no signatures of its own left to check.

**Fix.** A resumed report gets the place that it had on arrival. Of all that is due, the oldest goes first.

**Test.** `a_report_that_its_relay_resumes_has_the_place_that_it_had_on_arrival` and `a_report_whose_checker_is_absent_does_not_wait_for_a_younger_backlog`. Each fails without its half of the fix.

**Cost.** Operators step in sooner. In a burst of 150,000 they checked 471,000 and 476,000 signatures in two runs, and 455,000 in one run before. The least possible is 448,000.
