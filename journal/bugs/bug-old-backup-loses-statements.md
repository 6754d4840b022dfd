# old-backup-loses-statements: a statement that no meter holds any more is lost with the database

**Open.** After a restore, a statement that came after the backup is estimated if its meter made six more before the restore, or has been taken away. Back up after each call, or use PostgreSQL with a synchronous standby.

**How it showed.** It is what is left of [restore-loses-statements](bug-restore-loses-statements.md).

**Cause.** A statement has two homes, the database and the meter, and the meter has room for six.

**Tried.** The office calls again for all that a meter can hold. No fix is possible. Take two histories that are the same up to the backup, and differ only in how one home's energy lay among bands, in intervals that were not counted. Then let the meter be taken away.
The backup, the operators' totals and every other meter are the same in both, so whatever the office then does is wrong in one. If the meter stays, its memory is finite, so two such histories leave it the same once the backup is old enough.
Only a third copy helps, and it is then the newest backup. Each way of keeping a copy for longer was weighed again:

| way | why it is no fix |
|---|---|
| A larger store in the meter. | Any store fills, and a meter that was taken away has none. |
| The meter keeps a statement until the office says that it is in a backup. | A missed backup would stop all bills, and a restore from an older one would still lose them. |
| Each statement repeats the sum of all earlier figures. | It gives back one sum without bands, periods or households, so the invoices would still be estimates. |
| The office writes each statement to a second place before its receipt. | It does, with a synchronous standby. A second file beside the database goes with its disk. |
| The operators keep sealed statements. | Whoever later stole the office's key could then fetch every home's bills. Operators are promised never to see one. |

**Test.** `a_statement_comes_back_however_old_the_backup_is` is expected to fail.

**Cost.** None.

**Attack.** The argument was read, and holds: once both copies are gone, the figures are nowhere. A second reader agrees.
