# A node's backup

**Current.**

## The problem

In a trial, the backup that the manual named lacked four files that a restore needed. Each rotation outdated it without a word, and each old one kept keys that the node had erased.

## Options

| encryption | |
|---|---|
| a passphrase, or a key on the machine | Whoever breaks in today could open old backups, and so undo every rotation. |
| `age` | The usual choice, and its own program could open a backup. Its manifest names 41 dependencies, some optional, and the release build is over its budget. |
| **HPKE from rustls and aws-lc** | RFC 9180, and compiled in already. Only gridsum opens the file. |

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

A rotation gives two backups or more: with both epochs' keys, and then with the new ones alone.
The objection to a timer still holds, so only a folder that is off the node's disks ends the alert. The unit's sandbox has not been run under systemd.

## When an older backup goes

Removing it is the dangerous step. At first that went by names and times, and testers found nine ways in which it lost the only copy of something, or kept a stale one. Now there is one rule: **an older backup goes only once a newer one is whole, restorable, in the same folder, sealed to root's key, and lacks nothing that the older has.**

| word | how it is known |
|---|---|
| newer | A keyed digest of every file's path, mode and contents differs. The register and the participation record are left out. A file of over 1 MiB goes by its inode and the time of its last change. |
| restorable | The keys, committee files, calendars' notes, roster, certificates, authority and anchor's key pass their checks, and the files are the same after that as the bytes that were sealed. |
| whole | The name ends in a digest of the stored bytes. They are read back past the cache before any removal, at each start, whenever their size or times change, and hourly. |
| lacks nothing | Format 3 begins with an *outline* that can be read without the key: digests of the secrets, of the authority's key and of each beginning of each file of settings, and the adopted committee's members. |

Names count up, and only lower ones are removed. So even two machines that share an identity by mistake cannot remove each other's newest.

| the newer one | the older stays |
|---|---|
| lacks secrets of an epoch that is not over | until it is over, with the alert. That goes by the signed handovers in the public folder. `adopted.toml`, which was tried first, names the next epoch from its announcement on. |
| has another first committee, other settings' place, or a committee with fewer than three of the older's members | for a person, with the alert. Every member signs a committee file, so an intruder with one key can invent no later epoch. |
| lacks the authority's key | for a person, with the alert |
| has lost a file of settings, or only its end, or has zeros there | until the node erases secrets that the older has |

The last row cannot be a refusal: deleting the last token leaves just such a file, and a restore must not bring that token back. Nor can it wait for a person, or plain use would keep erased secrets.

| option | why not |
|---|---|
| Check every file, and refuse if one fails. | No check finds a file that is gone, or cut at a line. `ca-key.pem` may rightly be moved away. |
| Always keep the last two. | The second change after the damage removes the sound one, and after a handover one of the two has erased secrets. |
| Put what the outline has in the name, and keep format 2. | A reviewer preferred it. It would do for the epoch and the authority, each with a rule of its own, but a name has no room to tell a cut from an edit. |
| Keep the outline on the node's machine. | The node's user may own every folder there, and it is lost in a restore. |

A backup of format 2 has no outline. It goes by the epoch in its name, but stays if the recipient has changed since it was written, or if the node has an authority without its key.

## Whose rights

Root reads folders that the node's user owns, and with further workers that user owns settings too. The first idea was `O_NOFOLLOW` and a look at each file's owner. That misses a folder on the way, a path in a setting, and all that the node's own checks open by name.
So a thread takes that user's effective ids for all such work, and the kernel judges. Root's own rights open only fixed names and what root's settings name, along paths that the user cannot alter. A restore writes below that user's folders in the same way, but for root's own files outside the key folder. A first version gave the thread no further groups, and took any folder that a group can write for the node's, which stopped backups that had worked.

The recipient lies beside the first file of settings whose folder is root's alone. If the node's user could have named that folder, by `inherit`, it counts only if root's recipient is there already: a tester had root adopt a planted one by way of `/tmp`. An earlier one moves there from the key folder at the first run, and one that turns up later and differs stops the backups. Where there is no such folder it stays among the keys, and only `--new-key` lets it differ from that of the newest backup. A backup to a single file has no such guard there.

## Format 2

Format 1 was one message, held in memory three or four times over, along with the register. Format 2 sends pieces of 1 MiB through the same HPKE context, which numbers them. [It takes the same memory at any size](a-national-fleet.md).
A restore still writes nothing of a damaged backup, so it reads the file twice, and checks each piece both times. A pipe is first copied to a temporary file. Format 1 is restored in memory, as before.
