# old-backup-loses-statements: a statement that no meter holds any more is lost with the database

**Open.** After a restore, a statement that came after the backup is estimated if its meter made six more before the restore, or has been taken away. Back up after each call, or use PostgreSQL with a synchronous standby.

**How it showed.** It is what is left of [restore-loses-statements](bug-restore-loses-statements.md).

**Cause.** A statement has two homes, the database and the meter, and the meter has room for six.

**Tried.** The office calls again for all that a meter can hold. Once both copies are gone no fix is possible, and a larger store in the meter would only move the limit.

**Test.** `a_statement_comes_back_however_old_the_backup_is` is expected to fail.

**Cost.** None.
