# A backup took damaged keys, and said to destroy the sound ones

**Fixed.** `gridsum backup` refuses damaged keys, committee files and notes of calendars, and takes the public roster if the operator's own is damaged.

**Found by** an independent test of the fixes to what a node stores.

**How it showed.** One bit flipped in a running node's `operator.key`, and one in another's `roster.bin`. Each backup was reported as written, with "destroy older backups". Neither restored node started.

**Cause.** The backup copied bytes and checked none. And where the public roster was a copy and no link, the node never looked at its own.

**Fix.** Before it seals, the backup checks each key against its committee file, and the roster against the first. The node checks its own roster with the public files, and mends it. It keeps the damaged file beside it.

**Not covered.** The coalition keys of an unfinished ceremony are not checked, nor is a change that leaves a calendar's note readable. Certificates [came later](bug-backup-destroys-last-copy.md).

**Tests.** `no_backup_is_made_of_a_damaged_key_or_committee_file`, `a_backup_takes_the_public_roster_if_the_operators_own_is_damaged` and `an_operators_own_roster_is_mended_from_a_public_copy`.

**Cost.** A node whose public roster is a copy reads both.
