# By default, the office's journal was lost with its database

**Fixed.** `office run` stops if the journal is on the file system of the SQLite file, and on PostgreSQL unless it has `--journal`. `--accept-one-disk` chooses the risk.

**Found by** a review of the journal's own admissions against the promises.

**How it showed.** With the defaults, one lost disk took both copies. Only each meter's last six statements came back. On SQLite a line in the log warned, and on PostgreSQL nothing did.

**Cause.** The default was chosen so that an upgrade would need no step.

**Fix.** The check comes at each start, before any journal is made, and follows links.

**Not done.** The office sees file systems, not disks. Two partitions of one disk pass, and so does any `--journal` beside PostgreSQL.

**Test.** `an_office_whose_journal_may_share_the_databases_disk_does_not_start` fails on the earlier program, on both databases.

**Cost.** An office that ran on one disk does not start after the upgrade until its journal is moved, or the risk is accepted.
