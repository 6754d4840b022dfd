# A restored office forgot a lost key, called no meter, and said that it was ready

**Fixed.** A key that is given up, or found again, is in the journal. The office is not ready while a period that is due lacks its key.

**Found by** an independent test of the billing office.

**How it showed.** After a restore from the journal alone, 0 of 2 meters were called, and an estimate billed 140 kWh for 504.

**Cause.** The setting was written beside the journal, and was read only at the start, before any replay.

**Fix.** It is written once the database is level, and is read when it is needed. Every other table and setting was gone through:

| what | comes back from |
|---|---|
| statements, those set aside, moves, displays, means, days given up, lost keys | the journal |
| enrolments, totals, intervals, periods, silences, and their counts | the operators |
| the deployment, the time zone and the keys at hand | the options of each start. A former key that is left out then shows as not ready. |
| `meter_notices` | nowhere: they are the log's |

**Test.** `a_key_that_was_given_up_stays_so_after_any_restore` fails on the earlier program, on both databases. Its script passes, with `GRIDSUM_ACCEPT_ONE_DISK` set, since it has one disk.

**Cost.** None. The journal's format is the same.
