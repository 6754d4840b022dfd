# office-ready-on-full-disk: an office that could store nothing was ready

**Fixed.** On a full disk `/readyz` answered 200, and the first alert came after two hours.

**How it showed.** With every new row refused, no statement got a receipt, and the office was ready.

**Cause.** The check only read.

**Fix.** The office is not ready while its last try to store statements, totals, meters or calendars has failed. A failure is forgotten after ten minutes, since a balancer may send it nothing more.

**Test.** `an_office_that_cannot_store_what_comes_is_not_ready`, which fails without the fix. A trigger stands for the full disk.

**Cost.** A single failed write makes it unready until the next of that kind, or for ten minutes.

**Attack.** A write that adds nothing clears the failure, which was run: [repeat-makes-full-office-ready](bug-repeat-makes-full-office-ready.md).
