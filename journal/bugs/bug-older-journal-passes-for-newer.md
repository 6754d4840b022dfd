# older-journal-passes-for-newer: an older journal was taken for the successor of a newer one

**Fixed.** A recorded move was deleted in silence, and two households got one invoice that was called exact. The journal had once been replaced, its volume was away during a restore, another was written, and the volume came back.

**Found by** an independent test of d9c22dcf, on real processes.

**Cause.** A journal's generation is counted from the database, and goes back with it. The higher generation was adopted, and its replay begins by clearing the moves.

**Fix.** A journal's head says when it was begun, which is always later than the one that it replaces. One that was begun before the database's own is never adopted. The time lies in the head's padding, so an existing journal reads as the oldest.
A time in place of the generation would have let a journal from an empty database clear the moves of a backup.

**Test.** `a_journal_that_was_taken_for_lost_does_not_pass_for_the_successor_of_a_later_one` fails without the fix.

**Cost.** An earlier office takes a new journal's head for damaged.

**Left.** Two journals that were both begun by d9c22dcf have no time, and are ordered as before.
