# A backup was trusted by its name, and missed changes

**Fixed.** A backup is read back, and is the present one only if it has the files' present contents.

**Found by** three independent tests and reviews of d9c22dcf.

**How it showed.** One that had been emptied on its storage still "has the present keys and settings". A renewed certificate in `tls.crt` made no new backup, nor did a token that was replaced under a fixed time. Runs that overlapped failed with "File exists", and storage with neither hard links nor `RENAME_NOREPLACE` took no backup.

**Cause.** The name had a digest of the lengths and times of files with three endings, and nothing else was looked at.

**Fix.** [The rule for replacing a backup](../backups.md#when-an-older-backup-goes) goes by contents, and by a digest of the stored bytes. A name is never used twice, so a plain rename does.

**Tests.** `a_backup_that_is_damaged_on_its_storage_is_written_again`, `any_change_to_a_file_makes_a_new_backup_whatever_its_name_its_length_and_its_time` and `runs_that_overlap_all_succeed_and_leave_one_backup`.

**Cost.** The backup is read from its storage once an hour, which is 146 MB with two million meters. Approvals, calendars and prices now make new backups too.
