# Secrets that a restore had moved aside outlasted every rotation

**Fixed.** An epoch's `*.before-restore` files are erased with the epoch, and no such file of the key folder goes into a backup.

**Found by** a review of the limits, which told operators to destroy these files by hand.

**Cause.** `gridsum restore` renames a file that is in its way. Erasing went by a file's last extension, and a backup took all of the key folder.

**Tests.** `secrets_that_a_restore_has_moved_aside_go_with_their_epoch` and `a_restore_brings_back_all_that_a_node_needs_in_doubt_and_nothing_that_must_not_go_back` failed before the fix.

**Cost.** None.
