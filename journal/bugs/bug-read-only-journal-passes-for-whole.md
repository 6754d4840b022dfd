# read-only-journal-passes-for-whole: a journal that could not be marked as replaced was believed after a restore

**Fixed.** Its disk had turned read-only, and `new-journal` wrote another elsewhere. A backup from before then gave one "exact" invoice for two households, since it still named the old file.

**Found by** an independent test of d9c22dcf, on real processes.

**Cause.** The failure to add the mark was passed over, for the sake of full disks.

**Fix.** `new-journal` fails until the old file can be marked, or is out of reach. A backup that finds no journal stops.

**Test.** `a_journal_that_can_be_read_is_not_replaced_unless_it_can_be_marked_so` fails without the fix.

**Cost.** One more step for the operator. If the old volume is mounted again, a backup from before believes it.
