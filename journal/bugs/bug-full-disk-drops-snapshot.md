# full-disk-drops-snapshot: a register's snapshot that a full disk had refused was never written

**Fixed.** The node was ready. But after its next restart, while its register was out of reach, it began no interval.

**Found by** an independent test of d9c22dcf, on real processes.

**Cause.** The snapshot was written only when it changed, and a failure was forgotten.

**Fix.** It is tried again every 10 s.

**Test.** `a_snapshot_of_the_register_that_could_not_be_written_is_written_once_it_can_be` fails without the fix.

**Cost.** None.
