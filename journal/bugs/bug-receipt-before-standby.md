# receipt-before-standby: a receipt for a statement that the standby lacked

**Fixed.** With the synchronous standby out of reach, a repeated statement got a receipt, and a failover would have lost it.

**How it showed.** The first try rightly waited. The primary restarted, and the repeat was signed for, though `pg_stat_replication` was empty.

**Cause.** The office found the row and wrote nothing, and such a commit waits for nothing. There were two more ways. A wait for the standby that is cancelled ends in success, with a warning. And a server's `synchronous_commit = local` was obeyed.

**Fix.** A batch of repeats writes one row, on SQLite too, where a killed office can leave a row that was never synced. A commit during which PostgreSQL warns gives no receipt. Each session sets `synchronous_commit = on`, unless it is `remote_apply`.

**Test.** `a_repeated_statement_gets_no_receipt_while_the_synchronous_standby_lacks_it` and `a_commit_whose_wait_for_the_standby_is_cancelled_gives_no_receipt`. The first is the first reproduction. Each fails without the fix.

**Cost.** One synced commit for a batch that has only repeats. An office on a server with `local` or `remote_write` now waits for the standby's disk.

**Attack.** Its tests were run again on PostgreSQL, under load. The rest was only read: a cancelled or ended wait, a batch of repeats and new rows, and a second office that finds a row whose commit still waits. None gives a receipt. No real standby was promoted.

**Attack by running.** Two offices took overlapping batches of repeats and new statements, beside a real synchronous standby, which was then killed. Waits were cancelled and ended, the primary crashed, and its settings were changed to `synchronous_commit = local` and `client_min_messages = error`. In three runs no more receipts came. The standby was promoted, and had all 101 statements that had one.
