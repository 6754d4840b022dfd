# Liars beside narrow links

**Replaced.** Its rules for what to ask of peers have given way to [one scheduler](one-scheduler.md). Admission no longer waits for a lull, but [ends exactly at the cutoff](the-cutoff.md).

**Problem.** Two million meters send in the last 5 s. Two operators lie (`phantom`), so all five honest ones are needed, and one of those has 300 Mbit/s, a fifth of what
[the sizing table](../docs/scaling.md#sizing) asks for. The other four have 600. The totals came 66.8 s after the cutoff, where P6 allows 60
([the run](fault-campaign.md#after-the-last-change-to-the-door)).

The narrow link is full throughout, so only bytes matter. The uploads are 1,400 MB, or 37 s, and peers added another 1,006 MB.

## Three changes that did not mend it

We first guessed at the causes from the connections' totals. The changes are in `c4ca4c4`. The smaller runs were on one machine, with each node in a network namespace,
a million meters, and links of 150 and 300 Mbit/s.

| cutoff to last total, s; each change on top of the last | a million meters | two million, on separate machines |
|---|--:|--:|
| as it was | 58.7, 57.3, 55.4 | 66.8 |
| four to eight times the room for waiting batches, and patience while ids keep coming | 48.9, 56.1, 54.6 | not run |
| after one wrong guess, trust a report that is not held only if three have passed it | 53.6, 54.8 | 60.7 |
| ask at most three sealers for the same batches | not run | 67.8 |

The 48.9 s looked like a cure, but was luck: the liars were convicted early in that run, so their lanes were shorter. We took all three back.

## Counting first

A trial build then counted each peer's bytes by the kind of message. It showed what the totals had hidden: on a full link every connection takes its share for as long
as it has anything to send. So more room for waiting batches only turned pulls into requests for ids, at nearly the same cost. The node has to stop asking.

| MB into the narrow link, two runs each | before | after |
|---|--:|--:|
| honest lanes in short | 40, 40 | 40, 40 |
| their ids | 23, 30 | 62, 64 |
| honest lanes again, whole | 253, 265 | 7, 4 |
| the liars' lanes: from the liars, and traced from honest peers | about 440, 450 | about 310, 305 |
| all from peers | about 755, 786 | 437, 433 |

The liars' lanes are 288 MB, and must be had, since honest seals reach them.

## What we chose

- **Put off a short batch until its reports have come.** While the link is behind, a peer is asked for one id for every four meters heard from. The rest of its lane waits unread,
  which for two million meters is 10 MB. The door earns time from peers' passes, which the node now sees late; so each status also says how many meters its sender has heard from.
- **Be wary after one wrong guess,** the one trial that did what it should.
- **Trace each branch from one peer, up to eight pages at a time.** Before, every sealer was asked for the same page, and the next could be asked for only when it came.
  That moved 5 MB/s of new batches over a link of 37. [Long lanes](long-lanes.md) has how the peer is chosen.

| two million meters, the two builds taking turns on the same readings | before | after (`8129d33`) |
|---|--:|--:|
| cutoff to last total | 61.7 and 71.1 s: failed | **53.0 and 52.4 s** |
| send to fifth ack, median | 27 and 33 s | 20 and 21 s |

Of the 53 s, about 41 are bytes, 5 the door's wait for a lull, and 4 to 6 the trace. An outsider's three runs of `054bbf5` took 54.4 to 57.8 s,
so the margin is thin ([the promises](earlier-results.md#on-separate-machines)). We do not know whether the later fixes cost that time, or the machines.

## Options that we did not build

- **Ask only one peer for each missing id.** It needs a mark for every meter, and a liar can claim them all and dawdle.
- **Have peers wait their turn before they are asked,** in the hope that the first one's ids serve all. The counts showed that one connection carries too little for that.
- **Ask for no ids at all while behind.** One starved gateway would then stop every lane, and with them all of this node's acks.
- **Read each peer at a bounded rate.** A liar can still fill a narrow link with anything at all, as can any stranger. That is for the network to stop.

## What it costs

A peer can keep 25 MB waiting, where it was 9. A node that is behind sees its peers' passes later, so it may check proofs that it could have skipped; but the narrow node
checked 1.6 and 1.7 million, against 1.8 before. With no faults and no caps, three pairs of runs showed no cost: 47 µs for a reading, against 48 ([performance](../docs/performance.md)).

At 25 Mbit/s, [the very edge](full-links.md#an-eighth-the-slowest-node) of `scripts/load full-links`, on-time readings were called late in 1 run of 7 before. With the statuses' counts in place
of the passes it was 3 of 8, and with both 1 of 4. Those runs cannot tell the three apart. We kept both, as that never shuts the door sooner than either.
