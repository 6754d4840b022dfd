# old-backup-loses-statements: a statement that no meter held any more was lost with the database

**Fixed.** After a restore, a statement that came after the backup was estimated if its meter had made six more, or had been taken away.

**How it showed.** It was what was left of [restore-loses-statements](bug-restore-loses-statements.md).

**Cause.** A statement had two homes, the database and the meter, and the meter has room for six.

**Tried.** The office calls again for all that a meter can hold. Only a third copy can do more:

| way | why it is no fix |
|---|---|
| A larger store in the meter. | Any store fills, and a meter that was taken away has none. |
| The meter keeps a statement until the office says that it is in a backup. | A missed backup would stop all bills, and a restore from an older one would still lose them. |
| Each statement repeats the sum of all earlier figures. | It gives back one sum without bands, periods or households, so the invoices would still be estimates. |
| A synchronous standby. | SQLite has none, and a restore takes it back too. |
| The operators keep sealed statements. | Whoever later stole the office's key could then fetch every home's bills. Operators are promised never to see one. |

**Fix.** The office appends each statement to [a journal](../office-journal.md) before its receipt, and a database that has gone back catches up from that.

**Test.** `a_statement_comes_back_however_old_the_backup_is` and `every_backup_and_none_give_the_same_invoices`, on both databases, with no meter running. Before the fix, the first had 0 of 7 statements.

**Cost.** Two more syncs for each batch, and a file that only grows. Every command that bills needs to reach it.
