# The anchor: a second machine that may only say no

**Current.** [The protocol](../docs/protocol.md#restarts) has the rules. This entry is about the node's side of them, and [another](anchor-service.md) about the server.

**Problem.** Beside two liars, [a resumed snapshot](bugs/bug-memory-snapshot.md), [three restores](bugs/bug-booted-together.md) or [an early spare](bugs/bug-early-spare.md) gave an interval two totals.
Each entry proves that no rule inside a node can do better: all that it remembers goes back with it. The same blindness made [a reboot](bugs/bug-reboot-waits.md) or [a move](bugs/bug-move-waits.md) wait for a person beside two absent operators.

| option | why not, or why |
|---|---|
| Peers witness every word. | Only four can be required, and two of those may lie. |
| A counter in hardware. | A virtual TPM goes back with its snapshot, and a spare has another. It was not built. |
| An anchor in place of the record and the peers. | It gives two totals in two cases that those survive: a site that is restored whole, and a spare with its own anchor. |
| **An anchor on top of them.** | Chosen. Its *no* adds safety whatever happens to it. Its *yes* is used only where a node would otherwise wait for a person. |

## First, one owner

`Standing` was kept by both the round and the node's driver, which copied it in both directions, and it entered the round by three setters. Now `Restart` hears it as `Event::Past`, answers `may_ack`, `may_seal` and `may_vote`,
and tells the record by `Action::Confirm`. The fuzzer of rounds sends that event too. Ninety seeds of five kinds kept their fingerprints, which cover every step of every task and every byte sent. The wait before a seal was left alone, and a node's clearance is still worked out in the node, since it belongs to no one round.

## What the obvious design gets wrong

**A finalization must not excuse missing votes.** The record's check lets a journal off once it has a finalization, since Simplex then prunes it. But a clone can complete a finalization with a vote that the anchor then refuses, crash, and come back with it.
Dropping the excuse would make a node sit out if it crashed between a prune and its decision. So each vote in a cell has its view, and only views that the journal has pruned are excused.

**A refused write is not always a clone's.** The last write of a process that has died can land after its successor's read. So a round that is refused reads again, and goes on if its disk accounts for what it finds.
Two clones cannot take turns that way, since their logs never agree again. For that a round keeps the running hash after every entry, 32 bytes each.

**Anchoring every sync is too eager.** The first version did, and a plan that passes without anchors stalled with them. A blank spare that was never cleared had stored reports and followed lanes without saying a word. Its cell then kept the first machine out of an interval that needed it.
Now entries are anchored only once an action rests on them, and a notice, which is not signed, rests on nothing. A moved spare still sends statuses, and so can still keep the first machine out.

**"Up since the interval opened" is too weak a ground to vouch.** A spare's own anchor can have been up all along, and one that is resumed from a snapshot has a long uptime. The mutant `any-anchor-that-is-up-vouches` is that rule, and a restored site forks its lane under it.
So a worker keeps one more cell, with its life and the anchor's apparent start. Only a machine that peers have cleared begins it. A resumed anchor seems to have started later by the time that it lost, and 2 s of that count as a break. [An attack](attacking-the-anchor.md) found three ways to hide that time.
A token in the participation record would have done the same, with a new format. Lives are such tokens already.

**`rejoin` must answer for the interval that it names.** It first stopped at the oldest one that it could not recover. On real processes that was a published one which the wiped node had yet to fetch, so it advised a risk that there was no need to take.

**Actions cannot wait without bound.** While the anchor hangs the writer goes on syncing reports, so its queue would grow for ever. After 5 s it drops messages and hangs up on askers, as a bad link would.

## The permit

Vouching first rested on the anchor's disk. Four peers note a spare that is vouched for, and four others can clear the old machine, with only the liars in both. So a wipe, a return, two liars and a partition gave two totals, where waiting had not.
[The proof](bugs/bug-move-waits.md) that a move or a restart must wait assumes that the old machine cannot tell when a spare may have been vouched for. It can: only it writes the cell on which that rests.

| option | why not, or why |
|---|---|
| Vouch for reboots only. | A move waits again. And a clone takes itself for a reboot, so by reading the same hole stays. |
| Note the anchor's store in the record, and doubt if that changes. | An anchor that is restored to the old machine's last write has the same store, and is not behind. |
| Doubt after any break of the anchor. | A node that crashes for a second with its anchor would wait. |
| **Doubt after a break, if no process ran for 5 s.** | Chosen. Nobody is vouched for sooner after its start, so a shorter gap can hide no spare. |

The doubt is that of a boot, which already lasts across restarts and needs five peers. A boot is in doubt anyway, so the permit is only in the record's copy: it takes no sync, and the record's format stays.
A process renews it four times a second, by the uptime and the time of day, and the longer gap counts. Two more rules were needed. A spare is vouched for only once the cell names its own life, or the old machine would find the cell as it left it.
And a blank anchor must first keep an empty cell, so one that forgets at every call gets no permit.

Seeds 8,000,000,000 to 8,000,000,359 pass with it, and so does the check's `move-and-two-dead`. With anchors that forget everything, 91 of the first 200 fail, since most of those themes need an anchor: the same 91, by the same rules, as without it.
The check's own forgetful anchor remembers until its node goes down, so it does get a permit. A kill of 5 s or more beside two faulty operators should then wait. That was not played.

## What it still gets wrong

- **A restart of 5 s or more waits if the anchor has had a break meanwhile,** beside two absent operators. That is the price of [the permit](#the-permit).
- **A late first start still waits** beside two absent operators, unless [the ceremony has met the anchor](first-anchor.md). To any other it looks like a blank spare with an anchor of its own.
- **An anchor gives back only what is on its shelf.** At first it kept no totals at all, and `restored-three` broke B16. [The shelf](bugs/bug-restored-signers-forget-totals.md) mended that.
- **Recovery needs every head.** [Tails](anchor-tails.md) supply the last batches. It stalls if a resumed node has written other batches into its log, or if [a liar's lane has forked](bugs/bug-fork-blocks-recovery.md). `--accept-risk` is then left.
  So it is when all seven are restored from backups, which hold no data folder. On real processes the open interval stayed at `recovering`, and later ones went on. After `--accept-risk` it counted none of its 56 saved readings, which no disk held.
- **A node that runs for a while without its anchor** leaves that behind unnoticed. Start the anchor again before the node returns to it, so that it vouches for nothing earlier.

## How it was tried

Each attack is also played without anchors, where it must give two totals. The judge checks the order of events too: no status, batch or vote may leave before the anchor has held it, and no certificate with a vote before that vote.

| mutant | caught by | first seed, from 8,000,000,000 |
|---|---|--:|
| an old log passes | `agreement` | 1 |
| a log is only counted, so clones take turns | `agreement` | 3 |
| a round opens without a write | `anchor` | 0 |
| actions do not wait | `anchor` | 0 |
| certificates do not wait | `anchor` | 11 |
| any anchor that is up vouches | `evidence` | 6 |

No mutant covers the check of votes, which has unit tests, or the wait before `Event::Decided`. The decision's own record is anchored with every vote, so only a crash in between would show that.

Seeds 8,000,000,000 to 8,000,000,599 pass. So do 274 seeds of the seven other kinds, once with anchors and once with anchors that forget everything.
So do 400 plans in which a node loses its data or its machine, is told to recover, and crashes meanwhile.
Far operators and slow disks keep the deadline beside liars with anchors that are 100 ms away, and near ones with anchors that take 700 ms. A view's timeout grows with the anchor's round trip as with a sync.

## Cost

Seven nodes and their anchors shared five cores of a busy machine, in the `dev` profile. 20,000 meters sent through relays within 10 s. Runs with anchors and with `GRIDSUM_LAB_NO_ANCHOR` took turns, four of each.

| mean, and range | no anchor | anchor | target |
|---|--:|--:|--:|
| **folders on the disk** | | | |
| a node's CPU, s | 2.39 (2.22 to 2.52) | 2.47 (2.28 to 2.66), 3% more | under 5% more |
| half of the receipts, ms | 562 (555 to 579) | 569 (551 to 591) | under 50 more |
| 99% of the receipts, ms | 912 (856 to 949) | 897 (816 to 951) | under 50 more |
| cutoff to totals, ms | 122 (105 to 131) | 141 (128 to 148) | under 50 more |
| **folders in memory** | | | |
| a node's CPU, s | 2.18 (2.08 to 2.35) | 2.24 (2.14 to 2.41), 3% more | |
| half of the receipts, ms | 547 (539 to 551) | 548 (519 to 580) | |
| cutoff to totals, ms | 104 (98 to 115) | 101 (84 to 109) | |

Only the totals on the disk differ by more than the noise. The two series overlapped in part. A first pair on the disk is left out, since other work had so saturated it that nodes took 89 s and 18 s to start:
it gave 2.69 s of CPU, 1,291 ms and 1,618 ms with anchors, and 2.38 s, 1,005 ms and 828 ms without. An anchor's slow disk costs as a node's does.

Those anchors were on the loopback. For a round trip of 1 ms, a preloaded library made each anchor sleep that long before each send. That was played with release programs, 300,000 relayed meters and a window of 20 s,
on a quiet 32-core EPYC, three times in turn. Every run passed `gridsum-lab check`.

| | 1bd5d95f | c21aef6a, no anchors | c21aef6a, anchors 1 ms away |
|---|--:|--:|--:|
| an operator's CPU for a reading, µs | 110.8, 104.0, 128.3 | 118.2, 123.9, 120.8 | 116.2, 125.5, 116.0 |
| half of the receipts, ms | 539, 532, 588 | 571, 576, 575 | 564, 581, 556 |
| 99% of the receipts, ms | 711, 691, 852 | 769, 781, 781 | 750, 817, 732 |
| cutoff to totals, ms | 177, 180, 195 | 176, 190, 184 | 200, 187, 198 |

In the worst pair the anchors added 1.3% of CPU, 36 ms to the slow receipts and 24 ms to the totals. The median CPU is 5% above 1bd5d95f's, but inside its range, and no lower without anchors. We have not looked for a cause.

By count, about three writes in a row lie before a receipt and about ten before the totals. So each millisecond of round trip and sync should add about 3 and 10 ms.
The cost is small because a write is a few hundred bytes for each sync, however many reports that covers, and overlaps the sync of the participation record.

## An anchor that dies with its node

The permit broke five tests of real processes that the simulator had no reason to doubt. `gridsum-lab lab-node` starts an anchor as its own child if its settings name none, so each kill restarted the anchor too,
and a restart beside two absent operators then waited for a fifth peer. Such an anchor can never vouch for a spare, so the lab now tells the node to give it no permit. The tests are unchanged.
A real operator who restarts both processes, beside two absent ones, does meet that wait. It is in the limits.

## Reference

These details hold for version 0.3. [The manual](../docs/threat-model.md#right-totals) has what a user needs of them.

**A node with an old or empty disk [sits out](../docs/protocol.md#restarts) the intervals that it took part in,** also when its machine is restored, resumed or cloned. So it is absent, and does not lie.
An anchor can only make its own node absent, unless it also vouches falsely. It holds no secret of the protocol. In these cases a node takes part without knowing all that it said, and can contradict itself:

| case | with an anchor |
|---|---|
| Its operator runs `gridsum rejoin --accept-risk`. | the same |
| It [resumes with its memory](bugs/bug-memory-snapshot.md), runs twice, or boots from a snapshot with a clock before the interval's opening. | only if the anchor goes back too |
| It returns without its key folder from a clone that five peers never heard, or from [a spare that started blank before the first interval](bugs/bug-early-spare.md), or [whose clock showed the last two minutes before it](bugs/bug-unset-clock-passes-for-first-start.md). | only if that had another anchor, or the anchor has lost its disk since |
| It is restored, and [other honest machines are restored or boot in the same interval](bugs/bug-booted-together.md), or [lose their disks](bugs/bug-blackout-and-lost-disk.md). | only if its anchor goes back too. Beside two such machines, [a restored anchor is worse than none](bugs/bug-restored-site-passes-for-blackout.md). |
| It is still running, or only paused, while [its anchor vouches for a spare](bugs/bug-move-waits.md). | only if the anchor goes back too |
| It is restored, and its anchor's address has led to another anchor for a while, within one boot. | only if the first has the address again, and ran on or [passes for one after a blackout](bugs/bug-restored-site-passes-for-blackout.md) |
| It is restored, and its anchor is resumed with its memory. | only if the anchor's uptime shows under 2 s of lost time, as when a hypervisor winds it on |

### The finer rules

- A blank or older cell is filled from the node. For an interval without a round, it is made to demand as long a log as the node has had.
- The record has a copy in memory, which outlives the process but not a boot. A node also sits out if it lacks a vote that the copy names.
- A node in doubt needs five peers that have not booted, or all six. It never takes its own lane from them. Peers that sit out count among the six. So do those whose records show a lost log, or that have forked, as ones that have booted.
- [Five cold operators](five-cold-operators.md#the-rule) free a node whose anchor has kept its disk.
- If `b` peers count as booted, its seal must cover the seals of `5 - b` others. If it may have sealed, it acks nothing before the list. If it may have voted, it only completes others' certificates. With `b` over 2 it acts freely.
- A forced seal lifts only the wait for the seal's witnesses.
- Lives are noted anew in each epoch. A node needs five peers to note its new life if three name another, or it is in doubt or first starts late. A start before the first interval needs no peer's word on lives, but until the last two minutes peers must bear out the clock that shows it.
- An anchor vouches only if it served this record's latest life, which peers had accepted, and beside four peers that knew of no strange life. Another address of the anchor counts as a move. A process that serves on its word outlasts a restart of the anchor, if it finds its own last write there.
- If it ran before the operator's key was made, the key folder names that run as the **first anchor**. For 30 days that vouches for the first blank machine to use it. Until one has, a blank machine with any other anchor needs five peers, even on time. One on time does not if a later run has locked the same folder in the same boot, since the first has then ended.
- An anchor has had a break if it seems to have started later, by the node's clock or its own. If only its own says so, the clocks of four peers can overrule it. In the same run of the anchor, they can also overrule a break once neither clock shows it, and date the cell's beginning earlier.
- If it vouches for an interval and has no cell for it, a rebuilt machine need not sit out.
- It may forget that it vouched for a spare. So a node that was down for 5 s counts its start as a boot, if its anchor has since had a break, served another machine or been declined.
