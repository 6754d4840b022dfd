# A backup of damaged files removed the last sound one

**Fixed.** Files for TLS and the anchor's key are checked too, and an older backup stays while it has anything that the newer lacks.

**Found by** an independent test of d9c22dcf.

**How it showed.** `tls/ca-key.pem` was emptied. `gridsum backup FOLDER` said "removed 1 older", and no backup had the key. The same held for the other files of TLS, and for a `node.toml` that was cut before its tokens.

**Cause.** Only the node's keys were checked. That was decided when a person still removed older backups, and was not looked at again when removal became automatic.

**Fix.** [The rule for replacing a backup](../backups.md#when-an-older-backup-goes) compares the two, since no check can find a file that is gone, or one that was cut where it may end.

**Tests.** `an_announcement_does_not_end_the_epoch_whose_secrets_an_older_backup_has`, `no_damaged_certificate_or_key_for_tls_takes_the_place_of_the_sound_one`, `the_last_backup_of_an_authoritys_key_stays_until_a_person_removes_it` and `settings_that_have_lost_their_end_leave_the_older_backup_until_its_secrets_are_erased`.

**Cost.** Format 3. Revoking the last token of a file leaves two backups until the next handover. Whoever moves `ca-key.pem` away, or makes a new authority, must remove the older backup by hand.
