# After a failed change of key, a backup was sealed to the former one

**Fixed.** A key from `backup --new-key` appears only once the former one is out of use, and a backup is never sealed to a damaged recipient.

**Found by** an independent test of the operator's tools.

**How it showed.** With the key folder's disk full, `backup --new-key` wrote the key and failed. Run again, it said to leave `--new-key` out. That succeeded, and said to destroy older backups. The new key did not open the result, and the former one was lost.

**Cause.** The key was written before the recipient, and the advice took any file of that name for the present key.

**Fix.** Both files are drafted first, so a full disk changes nothing. Then the recipient is emptied, the key is named, and the recipient is put in place. After a kill in between, every backup is refused until there is a new key.
A file that exists is called the present key only if it opens a trial backup.

To derive the recipient from a file that exists would also have made the command repeatable. But a stolen key that still lay there would then have come back into use.

**A sibling.** One changed digit in `backup.recipient` also gave backups that nothing opens. It now ends in a checksum. A recipient without one is still read.

**Tests.** `a_new_key_that_was_not_put_in_use_is_never_taken_for_the_present_one` and `no_backup_is_sealed_to_a_damaged_recipient` failed before the fix. The first case now passes on a full disk.

**Cost.** None.
