# Where the time goes

**Current.**

## The question

Before we choose what to speed up, we want to know, for the main job at full size: when each machine finishes each phase, and whether until then it computes, sends, writes or waits.

One machine cannot say. [On 32 threads](the-data-path.md), seven nodes and two million meters keep every thread busy for 20 s or more, so a node that waits for its peers looks like one that waits for a core, and no machine can be the slow one.
[The earlier runs on separate machines](separate-machines.md) recorded only the results.

The smallest set-up that answers it is the main job's own: seven machines of 8 cores, six more for the meters, which need about 50 cores at the peak, and a small one that observes. This was written before they were borrowed.

## The runs

Each column is **one run** of cc2582cd: two million relayed meters in a sharp burst, with seed 70110 and a cutoff of 60 s, by [the lab's steps](../docs/testing.md#on-many-machines). All machines were virtual AMD EPYCs with AVX-512 IFMA.
Operators were 50 ms apart. Half of the meters had sent by 2.8 s, 90% by 9.0 s, and the last by 30 s. The liars were 2 and 5, with the strategy `all`, and are left out of the figures.
`scripts/benchmark timeline` sampled each machine and its node five times a second. With seven machines, "90%" is the second last.

| | the limit, on 800 and 3,200 Mbit/s | calm, 800 | calm, 3,200 | two liars, 800 | two liars, 3,200 |
|---|--:|--:|--:|--:|--:|
| **cutoff to the last total, at a reader, s** | 0.20 | 0.49 | 0.50 | 0.83 | 0.55 |
| **wait for a receipt: typical, s** | 0.3; 0.1 | 3.9 | 2.5 | 12.8 | 5.5 |
| **the slowest 1%, s** | 1.3; 0.1 | 7.1 | 5.7 | **40.3** | 12.8 |
| the slowest, s | | 41 | 11 | 80 | 60 |
| *When half of the machines, 90% and the last were done, s* | | | | | |
| 90% of the reports stored, from the close | 9.0 | 9.6, 9.6, 9.6 | 9.4, 9.4, 9.4 | 14.6, 14.8, 15.8 | 13.8, 14.0, 14.0 |
| 90% certified | 9.1 | 10.6, 10.8, 10.8 | 10.0, 10.0, 10.0 | 18.2, 18.2, 18.2 | 14.6, 14.6, 14.8 |
| 99.9% certified | 29.9 | 30.4, 30.4, 30.4 | 30.4, 30.4, 30.4 | 36.0, 36.0, 36.0 | 35.8, 35.8, 35.8 |
| sealed, from the cutoff | 0.03 | 0.08, 0.08, 0.08 | 0.10, 0.10, 0.11 | 0.08, 0.08, 0.08 | 0.08, 0.08, 0.08 |
| decided | 0.13 | 0.35, 0.38, 0.45 | 0.36, 0.42, 0.43 | 0.67, 0.69, 0.71 | 0.36, 0.39, 0.43 |
| totals signed | 0.18 | 0.44, 0.44, 0.45 | 0.45, 0.46, 0.46 | 0.78, 0.78, 0.78 | 0.49, 0.49, 0.50 |
| *The median machine's cores until 90% were certified, %* | | | | | |
| computing: checks of reports | | 30 | 34 | 20 | 25 |
| computing: the round, the relay and the rest | | 6 | 6 | 6 | 7 |
| sending and receiving: peers | | 11 | 12 | 9 | 10 |
| sending and receiving: meters | | 6 | 6 | 9 | 8 |
| other processes: the network's tunnel, the anchor, the mirror, the sampler | | 16 | 15 | 17 | 17 |
| on the disk, or waiting for it | | 1 | 1 | 1 | 1 |
| waiting, with the link over 85% full | | 9 | 0 | 6 | 0 |
| waiting, though over 20,000 reports were unchecked | | 5 | 12 | 15 | 15 |
| waiting for peers' passes | | 6 | 2 | 9 | 9 |
| waiting for meters | | 3 | 6 | 1 | 1 |
| withheld by the host; and at the worst machine | | 6; 23 | 6; 21 | 5; 29 | 6; 17 |
| *Costs* | | | | | |
| an honest node's CPU for a reading, µs | 6.7 | 28 to 34 | 27 to 34 | 41 to 50 | 33 to 45 |
| bytes into it for a reading | 360 | 395 to 411 | 394 to 401 | 608 to 679 | 598 to 655 |
| datagrams that a meter sent | 1 | 1.4 | 1.1 | 4.4 | 2.4 |
| `gridsum-lab check` | | passed | passed | **failed** | passed |

The medians of a column need not add up to 100.

**How the limits were counted.** The close takes seven messages in a row, of 25 ms each: a lane's end, a seal, three steps of consensus, the sums and the signatures. One more reaches the reader.
A receipt takes four. Before that, the scenario's own send times went through one queue, served at the link's rate with 360 bytes a report, or by eight cores with 6.7 µs a report, which is the count of its multiplications and hashes at this engine's speed.
Only the link of 800 Mbit/s makes a queue. The limits assume no liar.

## Why the last ones were last

**There is almost no tail among machines.** A report is certified by five passes, so all finish within 0.2 s of each other. A slow machine does not come last. It checks fewer signatures, 0.3 to 0.6 million where the others check 1.2 to 1.4, and the rest do its share.
The slow ones were those from which the host withheld most, up to 29%. Their syncs took 25 to 40 ms, against 5 to 15.

**The tail is among meters, and it is made by faults.** Beside liars, the last 0.1% are certified 5.5 s later than without, which is about what two lying relays cost a meter in turn. We did not trace the slowest receipts.

**No machine was short of cores.** The node's own threads used 44 to 58% of them, and the round's one thread at most 0.88 of a core in any second.

## What it says to do

| what the machines did | so |
|---|---|
| Beside liars on 800 Mbit/s they took in 60% more bytes than when calm, and meters sent 4.4 datagrams. A wider link alone took the slowest 1% from 40 s to 13. | Send less, before computing less. This is what custody and one sender are for. |
| For 12 to 15% of the time cores stood idle while reports were unchecked, and for up to 9% more they waited for passes. | Change how they coordinate. A report waits for ticks, for its signature's three checkers and for a sync at each hop. We have not measured which of these holds the unchecked ones back. |
| Checks took 14 to 19 µs of a reading's 27 to 50. | A verifier that was twice as fast would gain a quarter. Links and datagrams cost from half as much as checks to nearly as much. |
| Totals came at 2.5 times their limit, and consensus took 0.27 s where its messages need 0.1. | It is 0.3 s of a deadline of 60. Leave it. |

## The run that failed

Beside liars on 800 Mbit/s, 25 readings that had been sent to three or more honest operators were in no list, so the checker called P10 broken. All 25 were of meters that send once and die, and 24 left between 6.7 and 8.1 s, when repeats were at their height. No living meter lost a reading.

No node's socket dropped a datagram, and on 3,200 Mbit/s the same scenario lost none. So we take it that the full network dropped them before they reached a machine. That is an inference: we have no count of what the network dropped on the way in.
P10 speaks only of readings that reach an operator. But on links that meet the sizing table every reading that is sent in time must count, and this link did. So the run is a miss, of the kind that [the bad day](where-things-stand.md) is about: load that feeds itself.

## What was not played

Only the reference size was played. [Eight million meters](separate-machines.md#the-runs) are where an earlier build broke. A second run on 800 Mbit/s was lost to a mistake in our timetable.
