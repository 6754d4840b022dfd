# failed-start-spoils-copy: a start that failed after a restore let a meter sign twice

**Fixed.** If a meter was restored from a backup whose `book` and `spent` differed, and its next start failed or was killed, a later start in the same boot could sign a second reading for an interval.

**How it showed.** In an attack on [the copy in memory](bug-lost-records-forget-dip.md). The start failed because `epochs` could not be read.

**Cause.** Repairing `spent` from `book` wrote the copy too, before what the copy knew had been taken over.

**Fix.** A start writes the copy only at its end, if it has changed `spent` and has not formatted the records. That replaces the two earlier rules for leaving the copy alone.

**Test.** `a_start_that_fails_after_a_restore_does_not_make_a_meter_sign_a_second_reading` fails without the fix. `what_a_start_repairs_in_spent_reaches_the_copy_in_memory` guards the other side.

**Cost.** None was measured. Firmware does not have this code.

**Attack.** It held in the 120 random lives of [the attack on the leap at a restart](bug-restart-hides-small-leap.md), which had one dip at most. After each restore, wipe or failed start, a second reading for each of the last 20 signed intervals was refused. Keep.
