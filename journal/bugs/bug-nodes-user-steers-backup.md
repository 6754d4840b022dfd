# The node's user could have root destroy the backup, or read root's files into it

**Fixed.** The recipient lies beside root's settings, and whatever the node's user could have named or replaced is opened with that user's rights.

**Found by** a review of d9c22dcf.

**How it showed.** With another `backup.recipient` in the key folder, root sealed a backup to it and removed the good one. A link there put a file of mode 600 in the backup.

**Cause.** Root trusted a folder that the node's user owns.

**Fix.** See [whose rights](../backups.md#whose-rights). The search found four more ways: a setting that names root's file, a pipe among the keys, an invented epoch that makes the present secrets look erased, and a link that a restore follows.

**Tests.** `another_recipient_in_the_key_folder_gets_no_backup_and_a_new_key_replaces_the_older`, `an_invented_epoch_does_not_pass_for_the_end_of_the_present_one`, `a_pipe_among_the_keys_is_refused_and_not_waited_for`, and as root `the_nodes_user_cannot_have_root_read_a_file_by_a_link_or_by_a_setting`, `a_user_who_owns_the_settings_too_cannot_choose_the_key` and `a_restore_follows_no_link_of_the_nodes_user_into_roots_folders`.

**Cost.** The unit needs `CAP_SETUID` and `CAP_SETGID`, and writes to `/etc/gridsum` once. Settings that belong to a third user are refused. The node's user can still stop backups, by damaging its own files.
