# After a second ceremony for the same meters, the office gave the old deployment's totals

**Fixed.** The database and the journal are tied to the first committee, and not only to the first roster.

**Found by** an independent test of the operators' tools.

**How it showed.** The office got the new committee file, and was ready. `totals_by_interval` gave 2,808 Wh where 5,668 were signed.

**Cause.** The roster's hash named the deployment, and two ceremonies can start from one roster.

**Fix.** The first committee's fingerprint is claimed too. The timetable would not do, since a ceremony that is held again may keep it. An earlier database is judged by the committee that signed its first totals.

**Not done.** A journal learns its committee when an office of this version first runs with it. Until then, it is told only by its roster.

**Test.** `a_second_ceremony_for_the_same_meters_gets_neither_the_database_nor_the_journal` fails on the earlier program. Its script passes, with `GRIDSUM_ACCEPT_ONE_DISK` set, since it has one disk.

**Cost.** The first start with a committee file of a later epoch waits for one operator.
