# restore-loses-statements: a restore lost statements that had a receipt

**Fixed.** After a restore of the office's database, statements that came after the backup were estimated for good, although their meters still held them.

**How it showed.** A statement of 172.72 EUR became an estimate of 43.18, while the meter said "The utility has signed for this statement".

**Cause.** The office chose a call only by what the meter said it had answered for, and never by what the database held.

**Fix.** The office calls again for any of the last six periods of which it lacks a day (`calls.rs`). It cannot tell whether a meter is able to answer, so the meter's nonce chooses among them, and none can starve another.
A new statement can push an old one out of the meter, so lacking periods get three turns in four. The meter says which is the oldest period that it holds.
The meter sends what it holds without fetching the calendar again, whose signatures may not have outlasted a handover. It makes nothing for a period that it is past. [A very old backup](bug-old-backup-loses-statements.md) still loses statements.

**Test.** `a_backup_of_a_running_office_restores_its_bills_on_sqlite` and `a_backup_of_a_running_office_restores_its_bills_on_postgresql` now end with the first reproduction. They fail without the fix, as does `each_stay_that_the_office_lacks_is_called_for_again_and_holds_up_no_other`. `a_meter_that_is_called_again_sends_what_it_holds_and_makes_nothing_for_the_past` fails without the meter's part. In `statements_reach_the_office_by_every_way_and_a_home_checks_its_invoice`, real meters fill an empty database, which gives the same invoices.

**Cost.** One indexed query for each batch of enquiries. A meter that passed over a period between two that it holds fetches its calendar in vain, 2.3 kB up to once an hour, for six periods, and its next statement can come some hours later. Anyone can tell by an enquiry whether a meter has stated. No format changes.

**Attack.** Two other roads still lost a statement, and both were run: see [recall-misses-statements](bug-recall-misses-statements.md). By reading, a gateway cannot steer the nonce, since the call signs it, and a meter that is called again sends only the same bytes. At first a stranger who chose nonces could tell [whether a statement was blank or had unmetered time](bug-enquiry-shows-unmetered-time.md).
