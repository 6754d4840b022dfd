# A node's backup

**Current.**

## The problem

In a trial, the backup that the manual named lacked four files that a restore needed. Each rotation outdated it without a word, and each old one kept keys that the node had erased.

## Options

| encryption | |
|---|---|
| a passphrase, or a key on the machine | Whoever breaks in today could open old backups, and so undo every rotation. |
| `age` | The usual choice, and its own program could open a backup. Its manifest names 41 dependencies, some optional, and the release build is over its budget. |
| **HPKE from rustls and aws-lc** | RFC 9180, and compiled in already. Only gridsum opens the file, which is held in memory whole. |

Anyone with a public key can seal a file, and root unpacks it. So the recipient is never printed, and has 32 random bytes that go into HPKE's `info`.

With two million meters a backup has 146 MB, nearly all of it the roster. On a folder in memory it takes 0.8 s, and its restore 0.5 s.

## What must not come back

| file | why |
|---|---|
| the data folder, and the anchor's store | Peers have the first. The second exists to not go back. |
| `not-restored` | It would be false. |
| an open ceremony's or rotation's key | It would forget which plan it had answered since. |
| the register | It may confirm a key that has since been stolen. It may also be the only copy, so it is put beside its place. |
| a participation record, where one is there already | That one is newer. |

A restore on a machine that had stayed up would have found the record's copy in memory, and been sure of itself, with its signed calendars gone back. So it leaves a mark that makes the next start count as a boot.
The operator's key is written last, so no node starts from half a restore.

## The alert

The node compares the names and sizes of its files of secrets with a note from the last backup. A backup made between a rotation and its handover has both epochs' keys, so erasing the old ones outdates it too.
At first there was no timer: a backup left on the node's own disk would end the alert and save nothing.

## A backup that follows each handover

A week's trial restored a backup from before a rotation, and all seven had to rotate again, which took 26 intervals. Rotations run from a timer, so the backup must too.

| option | why not, or why |
|---|---|
| The rotation's unit makes it. | It ends six hours before the handover. That backup would keep the old keys for a month, and ceremonies would get none. |
| The node makes it. | It cannot read the authority's key, and a slow mount would hold up the process that has the keys. |
| A timer, or a path unit. | They work only under systemd. |
| **`gridsum backup --follow FOLDER`.** | Chosen. It looks every 2 s. Without `--follow` it does one step, for cron. |

The backup's name ends in a digest of the secrets' names and sizes, and of the settings' times. So nothing is remembered, and a rotation gives two backups or more: with both epochs' keys, and then with the new ones alone.
The objection to a timer still holds, so the unit starts only if its folder is a mount, and the command warns if that is on the keys' disk.

Removing the older backup is the dangerous step. It comes after the new one is synced, and not at all if a key file is damaged, the adopted epoch's secrets are missing, or the folder has a later epoch's backup. A reviewer who did not write this found the last case: a node that was restored from an old copy would have destroyed the good one.
The new backup cannot be read back, since the machine lacks the key. The unit's sandbox has not been run under systemd.

## Format 2

Format 1 was one message, held in memory three or four times over, along with the register. Format 2 sends pieces of 1 MiB through the same HPKE context, which numbers them. [It takes the same memory at any size](a-national-fleet.md).
A restore still writes nothing of a damaged backup, so it reads the file twice, and checks each piece both times. A pipe is first copied to a temporary file. Format 1 is restored in memory, as before.
