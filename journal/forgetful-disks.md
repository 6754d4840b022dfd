# A disk that forgets or fills

**Current,** except that the record is now noted [at every sync](bugs/bug-forgetful-log.md), and that a node [doubts it after a boot](bugs/bug-forgetful-node.md).

Three attacks from outside worked on version 0.2.0, and none needed more than an accident at the honest nodes.

| accident | result |
|---|---|
| One failed `open` of an old file of totals, or one empty disk, beside two liars | The interval was opened twice, and the difference of the totals was one home. |
| Three disks full for 5 s | The interval stayed unpublished until a person restarted them. |
| Three operators away for four intervals, with disks as the sizing table gave them | The other four filled their disks, and stayed stuck after the three returned. |

## A failed read is not a loss

[The earlier work on disks](disks.md) sorted errors into damage and refusals, but only for the two journals. Every other read still took any error for absence. Going through them all found these:

| read | what one failure did | now |
|---|---|---|
| totals | forgot them, and opened a new round | They stay held. No new round opens below what is settled, even after real damage. |
| the listing of a write-ahead log at the start | took the round for finished, so that pruning could remove its log | The start fails. |
| adoptions and waiting amendments | started with less history, and without an amendment that it had voted for | The start fails. |
| a list | forgot it, and later removed the file | It stays. |
| evidence, before adding to it | wrote the file anew without the older proofs | The write waits. |
| a chunk of reports | told the round that they were lost | The job reads again, and the node is not ready meanwhile. |
| `FORMAT` | wrote over a newer program's label | The start fails. |
| calendars | would accept a rival to the one that it held | The start fails. |
| the folders of pads and keys, when erasing | took the secrets for erased | It is tried again. |

The price is that a sector which can never be read is no longer repaired from peers. It is logged, and the disk should be replaced. A pad cache that cannot be read is still derived again, which loses nothing.

## Knowing that one has served

A node with an empty disk has to know which intervals it may have voted in.

| option | why not |
|---|---|
| Ask peers. | That is what it did. The attacker lets only those answer who never heard it. |
| An empty folder means "sit out all that had opened by my clock". | A clock that is behind defeats it, an old disk is not empty, and a first start looks the same. It also sits out intervals that opened while it was down: the campaign's `patchy-wiped-needed` needs the node in just such an interval. |
| Note each interval in the key folder when its round opens. | An old disk from later in the same interval passes. And a node wiped before any report came would sit out for nothing. |
| Note the log's length at every sync. | It would catch every old log, but each ack would wait for a second file to be synced. |
| **Note the log's length at its first write, before votes, and at the decision.** | Chosen. It catches an empty disk, a cut log, and an old disk that lacks the grounds for a vote. It needs no clock, and costs a few small writes an interval. |

Sitting out only the vote was considered too. But the model shows that two liars and one wiped node that seals again can lose a saved reading, so the node has no round at all.

The first design forgot that the usual lost disk takes the key folder with it, which then comes from a backup with an old record or none. So a node that starts on an empty folder, and learns of totals
later than anything in its record, sits out all that had opened at its start. A node cannot open an interval `notice_intervals` beyond the totals that it has, so this catches any backup older than that.
[The threat model](../docs/threat-model.md#where-the-promises-end) lists what is not caught.

The override is a file in the data folder, and not a signed request to the admin listener as `gridsum force-seal` is. Whoever overheard such a request could repeat it after a second loss in the same interval.

## A failed sync

The storage library refuses a file whose sync has failed until the file is removed or the process ends, and it is right to: the kernel may have dropped the pages.
Removing the log would be a lost disk. Exiting at once would restart the node every two seconds on a full disk, with nothing served meanwhile. So it stays up, and exits when a trial write succeeds.
The lab still fails a run in which a node exits by itself, since no scenario fills a disk.

## Room in a stall

Pruning published reports early makes room for a few more intervals, but alone it only puts off the same end. What matters is that the oldest interval can always finish, since its totals are what frees room.
So a newer interval opens only if the disk can also finish all older ones. Lists are never removed early: all operators would drop the same ones at once, and meters and bills still need them.

In the attack a stalled interval took 1,770 kB for 2,000 meters with four lanes. Three more lanes and the list add about 160 bytes a meter, so a node sets aside 1,200.
The sizing table had allowed for one open interval where twelve can be, and went from 35 GB to 70.

| the attack's ten intervals, of 2,000 readings each | counted |
|---|---|
| before, even after room was made by hand | 2000, 2000, 2000, no total, no total, 0, 0, 798, 0, 0 |
| after, with nobody's help | 2000, 2000, 2000, 2000, 0, 0, 0, 2000, 2000, 2000 |

Both runs were on a very busy machine, and the script, which sizes the disk by what is in use, gave the second 0.6 MB more. The three empty intervals are the price of a disk with room for one.

## What the tests showed

The first rule for readiness looked only at the newest interval. But operators, and the tests of handovers, take a ready node as leave to stop another, which would strand an older interval that it sits out. So it is not ready while any round is withheld.

During one run of the tests the machine's own disk was full for about six seconds. Nodes removed old reports, one whose sync had failed exited when there was room again, and four tests that expect a healthy disk failed. They passed when run again.
