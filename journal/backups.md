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
There is no timer: a backup left on the node's own disk would end the alert and save nothing.
