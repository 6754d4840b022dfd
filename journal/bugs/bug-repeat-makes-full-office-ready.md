# repeat-makes-full-office-ready: a statement that is sent again makes an office on a full disk ready

**Fixed.** On a full disk `/readyz` answered 200 again as soon as a statement came that the office already had.

**How it showed.** In an attack on [office-ready-on-full-disk](bug-office-ready-on-full-disk.md). A new statement was refused and the office was not ready. An old one was sent again, and it was.

**Cause.** Any success of `add_statements` clears the failure, also one that wrote nothing.

**Fix.** Only a write that adds a statement clears the failure. The same went for totals, where a try with none to store cleared it, and is now not noted at all.

**Test.** `a_statement_that_is_already_stored_does_not_make_a_full_office_ready` is the reproduction, and failed without the fix. So did `a_try_with_no_totals_to_store_does_not_make_a_full_office_ready`.

**Cost.** After a passing failure, an office that is sent only repeats is not ready for ten minutes.

**Attack.** The case of the totals was run, and got its test. The writes of meters and calendars were read: they are tried only with something new, unless another office on the same database stores it first.
