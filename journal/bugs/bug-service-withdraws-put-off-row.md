# The service took back the row that its own advice asked for

**Fixed.** A visit was put off, and the old row was handed in with `roster change`, as `roster sync` advised. The running service withdrew it, so the device on the wall stopped counting.

**Found by** an independent test of the operators' tools.

**Cause.** The service planned no row for that meter, and gives up any row that it has not planned.

**Fix.** It goes on applying for a row that waits for a meter which it has named as adopted too early.

**Test.** `the_old_row_that_a_person_hands_in_for_a_visit_that_is_put_off_is_not_taken_back`.

**Cost.** None.

**Rerun.** The case that first showed it passes.
