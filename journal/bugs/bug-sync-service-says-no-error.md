# `roster sync --follow` kept its errors to itself

**Fixed.** One mistyped date in the day's export stopped every enrolment, swap and removal. The service ran on, and its log stayed empty.

**Found by** an independent test of the operators' tools.

**Cause.** It logged by `tracing`, and had started no logger. No test read its standard error. No other command has that slip.

**Fix.** It prints each new error.

**Test.** `a_sync_that_keeps_running_says_why_it_cannot_use_its_file`.

**Cost.** None. The service still has no metric, so its log must be watched.

**Rerun.** The case that first showed it passes.
