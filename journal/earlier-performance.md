# Performance with the long report

**Superseded** by [the current figures](../docs/performance.md). All of these are of 98886d6b or earlier, with the report of 680 bytes. They are still the only ones from separate machines.

A target has a *must* and a harder *aim*. CPU is the whole process's, for one reading at one aggregator. A **unit** is the time of one
`ed25519-dalek` verification on the same machine with every core busy, so that machines can be compared.

## More meters on each machine

These are the figures of version 0.3.0. Seven aggregators each had a virtual machine with 8 cores and AVX-512 IFMA, 50 ms apart, and 24 more machines played two million separate meters. Sends were spread over the default window of 30 s,
0.5% of the meters died mid-send, and the cutoff was 60 s. Every run in this section passed `gridsum-lab check`. [The journal](five-million.md) has those that did not.

| target | version 0.2 | must / aim | measured |
|---|--:|--:|--:|
| an operator's CPU for a reading, against version 0.2's, at 67,000 a second | 1 | 0.8 / 0.6 | **0.90, 0.99, 0.97: missed** |
| the same at 2,000 a second, [without IFMA](#without-ifma) | 1 | 0.7 / 0.5 | **0.57, 0.56, 0.54**; aim missed |
| meters on one machine, beside two liars, with totals within 10 s of the cutoff | 2 million | 4 / 5 million | **5 million**, in 2.9 s |
| a node's peak memory for each meter, bytes | 740 | 600 / 400 | 588 to 598 at 17 nodes of 21, and **623 to 628 at the other 4: missed** |
| a worker's memory, and its restart, with a roster of 20 million against one of 2 | | 1.2 / 1.05 | **1.00 and 0.8**; but [a start that must scan the roster](../docs/scaling.md#several-workers) takes **8.6 s against 0.9: missed** |
| cutoff to last total, a tenth hacked and two nodes down, s | 12.3 | 6 / 3 | **4.4**; aim missed |
| meters in one committee, with two operators killed at the peak | | 20 / 35 million | **20 million**, with [totals after 32 s](five-million.md#the-runs); aim not tried |

The rows without a series are single runs, of builds shortly before `a63d6ef`.

### Against version 0.2

Version 0.2 (`d208022`) ran on its direct path, and version 0.3 (`a63d6ef`) through relays, alternately. CPU is the mean of the seven operators, from just before the close until 14 s after the cutoff. It includes the mirror, and the writing of stubs.

| | version 0.2 | version 0.3 | ratio in each pair |
|---|--:|--:|--:|
| CPU for a reading, µs | 54.3, 53.4, 52.3 | 48.9, 52.7, 50.9 | 0.90, 0.99, 0.97 |
| the largest node's peak memory, MiB | 1,432, 1,445, 1,413 | 1,198, 1,195, 1,196 | 0.84, 0.83, 0.85 |
| cutoff to last total, ms | 378, 366, 351 | 351, 374, 402 | 0.93, 1.02, 1.15 |
| wait for a receipt, p50, ms | 299, 298, 282 | 678, 716, 685 | 2.3, 2.4, 2.4 |
| the same, p99 | 647, 698, 638 | 953, 916, 910 | 1.5, 1.3, 1.4 |
| bytes on a meter's wire | about 6,990 | about 1,430 | 0.2 |

This is where the CPU went at the slowest operator, in the last pair. The threads' figures include the start-up.

| threads | version 0.2, µs | version 0.3, µs |
|---|--:|--:|
| verifying | 34.4 | 30.7 |
| links and logs | 4.8 | 12.5 |
| meters' datagrams | 8.0 | 2.4 |
| start-up, signing answers, and in version 0.3 the relay and the stubs | 8.6 | 6.8 |
| the rest, in threads that had ended or did little | 11.0 | 8.7 |

What relays save on datagrams, they spend on the links. Writing stubs for [the mirror](../docs/operating.md#the-mirror) is new, and takes 3 to 4.5 µs. [The journal](five-million.md#at-high-rates-there-is-no-hot-spot-left) has a finer profile.

### Without IFMA

The same comparison, with commit `0fad5df`, on one idle 32-core machine that has only AVX2. There were three alternated runs of each, and CPU includes the start-up.

    gridsum-lab scenario --out town --meters 300000 --interval-s 900 --window-s 20 --cutoff-s 32
    gridsum-lab run town --out record --threads 8 --relayed     # --direct for version 0.2

| readings a second | version 0.2, µs | version 0.3, µs | ratio in each pair | wait for a receipt, p99, ms | peak memory, MB |
|--:|--:|--:|--:|--:|--:|
| 15,000 | 134, 139, 140 | 113, 116, 117 | 0.84, 0.83, 0.84 | from 210 to 750 | from 425 to 470 |
| 10,000 | 148, 156, 161 | 115, 114, 114 | 0.78, 0.73, 0.71 | from 180 to 780 | from 360 to 380 |
| 2,000 | 293, 289, 315 | 167, 161, 170 | 0.57, 0.56, 0.54 | from 130 to 900 | from 235 to 275 |

The totals came up to 41 ms later. That commit is from before [the savings in memory](memory.md).

## A sharp burst, through relays

This is the default route of version 0.3: a meter sends one datagram to an operator, which [relays it](../docs/protocol.md#relaying). In the *sharp burst*, 90% of the meters send in the first 9 s, and half of those in 2 s.

| the set-up | |
|---|---|
| aggregators | seven virtual machines, each with 8 cores that have AVX-512 IFMA, 50 ms apart. One was often slower than the rest. |
| meters | 2,000,000 in 400 very uneven districts, on 24 more machines. 0.5% die mid-send. The cutoff is 60 s. |
| links | tunnels that carry about 100,000 datagrams a second, and large packets for streams. Where a row gives a rate, each node's link was also limited to that. |
| commands | `gridsum-lab scenario --burst sharp`, and then [as the lab describes](../docs/testing.md#on-many-machines), with `--relayed` |

Each figure is one run, from one of several builds made before the fixes of [the attack on relays](attacking-relays.md), unless a row says otherwise. All passed `gridsum-lab check`, with no reading lost.

| | wait for a receipt: p50, p99 | datagrams a meter | bytes on its wire | cutoff to last total | CPU, mean |
|---|--:|--:|--:|--:|--:|
| no faults | 10.6, 14.1 s | 1.05 | 1,527 | 0.4 s | 59 µs |
| no faults, links of 800 Mbit/s | 9.4, 16.0 s | 1.14 | 1,643 | 0.4 s | 61 µs |
| two operators dead | 14.2, 23.5 s | 1.92 | 2,481 | 1.1 s | 75 µs |
| two liars (`all`) | 13.0, 28.2 s | 1.60 | 2,083 | 2.0 s | |
| the same, with the slowest machine slower still | 19.7, 43.7 s | 2.33 | 3,013 | 1.7 s | 84 µs |
| one liar, one node killed in the burst, and another across the cutoff | 7.4, 19.0 s | 1.41 | 1,842 | 0.9 s | 69 µs |
| no faults, and all send within one second | 21.8, 29.9 s | 2.55 | 3,434 | 0.5 s | |

A node's memory peaked at 1.6 to 2.2 GB, and at 2.7 GB in a partition. [An independent check](fault-check-relayed.md), on a later build, measured a p99 of 28.7 s with two liars.

| target, with the meters on 24 machines | version 0.2 | must / aim | measured |
|---|--:|--:|--:|
| wait for a receipt, p99, no faults, s | not run | 20 / 12 | **14.1, 16.0**; aim missed |
| the same with two operators dead, s | | 35 / 20 | **23.5**; aim missed |
| the same with two liars, s | 50 to 61 | 35 / 20 | 28.2, 28.7 and **43.7: missed in one run of three** |
| datagrams a meter, no faults | 23, with two liars | 10 / 1.5 | **1.05, 1.14** |
| bytes on a meter's wire, no faults, kB | 16, with two liars | 9 / 1.6 | **1.53, 1.64** |
| cutoff to last total, with one liar and one node down at a time, s | 83, from 400 machines | 10 / 3 | **0.9, 1.4**, and **2.6** from 400 machines |
| first total after a partition of three minutes has healed, s | 35 | 20 / 10 | **17.3**; aim missed |
| receipts after that healing, p99, s | about 100 | 60 / 30 | **42**; aim missed |

After the work on CPU, the run with two liars was repeated once: 10.9 and 28.8 s, 1.43 datagrams, and totals 1.0 s after the cutoff. The other rows are from before that work.

With two liars every honest node is needed, so the slowest machine sets the pace. A meter whose first two relays are the liars also waits half of its time for the third.

### From 400 machines

Commit `4a93d89` has the fixes to relays. It was played with the meters on 24 machines, and then on 400, once each. All three records pass `gridsum-lab check`, with no reading lost.

| | machines | wait for a receipt: p50, p99 | datagrams a meter | bytes on its wire | cutoff to last total | a node's CPU, core-seconds |
|---|--:|--:|--:|--:|--:|--:|
| one liar, and one node down at a time | 24 | 7.8, 18.8 s | 1.39 | 1,807 | 1.4 s | 129 to 145 |
| the same | 400 | 24.5, **44.9 s** | 2.78 | 3,536 | 2.6 s | 180 to 201 |
| no faults | 400 | 17.7, **25.9 s** | 1.73 | 2,524 | 0.5 s | 151 to 160 |

The second row is the run in which version 0.2 missed the deadline. **From 400 machines, receipts miss their musts of 20 and 35 s, and we do not know why.** The virtual network's tunnels run on the nodes' own cores,
and can delay the first packets between two of so many machines by seconds. We could not separate that from a cost of our own that grows with the number of senders.

### Links that are too narrow

| meters | link, of what [the sizing table](../docs/scaling.md#sizing) asks | useful part of the link; 70% wanted | cutoff to last total | dying meters' readings lost |
|---|---|--:|--:|--:|
| two million | a half | | 0.4 s | 6 |
| two million | a quarter | | 36.5 to 38.7 s | no record |
| 200,000, with packets of 1,500 bytes | a half | **48%: missed** | 2.5 s | 33 |
| the same | a quarter | **55%: missed** | 49.3 s | 155 |

The deadline held in each, and in the three records every living meter was saved. The last two rows are from `scripts/load burst`, on one machine. [The journal](relaying.md#what-is-not-good-yet) says where the rest of the link goes, and why one run has no record.

### What relaying costs when there is no burst

This is from before [the work on CPU](#more-meters-on-each-machine). The same machines, with sends spread over 30 s. The two versions were run alternately, three times each.

| | version 0.2, direct | version 0.3, relayed | ratio in each pair |
|---|--:|--:|--:|
| CPU, µs (must 1.15 times, aim 1) | 54.7, 55.2, 57.1 | 56.9, 57.1, 55.8 | 1.04, 1.03, 0.98 |
| cutoff to last total, ms (the same) | 404, 374, 386 | 385, 380, 372 | 0.95, 1.02, 0.96 |
| wait for a receipt, p99, s | 0.57, 0.72, 0.70 | 0.89, 1.75, 0.88 | 1.6, 2.4, 1.3 |
| bytes on a meter's wire | about 6,980 | about 1,430 | 0.2 |
| memory, GiB | 1.4 | 1.4 to 1.9 | |

## On separate machines

**This section and the next are of version 0.2,** in which meters sent to all seven operators. They have not been measured again.

| the set-up | |
|---|---|
| aggregators | seven virtual machines, each with 8 cores that have AVX-512 IFMA, 50 ms apart. A unit was 33 to 43 µs. |
| meters | 2,000,000 in 400 very uneven districts, each with its own keys and proof, on eight more machines. 0.5% die mid-send. |
| links | tunnels that carry about 100,000 datagrams a second, so separate meters sent within 30 s. At 15 s the tunnels collapsed. Uploads went over plain HTTP. |
| commands | in [the lab](../docs/testing.md#on-many-machines). To save time the cutoff was 35 s unless a table says otherwise. |

Each figure is one run, from one of several builds made as version 0.2.0 was finished. All runs shown passed `gridsum-lab check`, with no
reading lost that was sent 3 s or more before the cutoff. Eight others did not: in each, 1 to 11 dying meters' only datagrams were dropped by the sending machine's own queue, which
[was then lengthened](datagrams.md#bursts-overflow-the-senders-own-queue).

### Separate meters

Each meter sends its own datagrams within 30 s, keeps its own timers and verifies its own acks.

| | cutoff to last total | send to fifth ack, p99 | CPU, mean | largest node | bytes on a meter's wire |
|---|--:|--:|--:|--:|--:|
| direct, no faults | 0.48, 0.43, 0.43 s | 0.6 s | 51, 55, 52 µs | 1.4 GiB | 7,011 |
| for comparison: shared uploads, beside the first and last of those | 0.46, 0.43 s | 0.7, 0.5 s | 52, 51 µs | 1.4 GiB | |
| direct, with 5% each lost, duplicated and reordered | 0.45 s | 2.4 s | 53 µs | 1.4 GiB | 6,975 |
| direct, two liars (`shun`) | 1.2 s | 0.9 s | 52 µs | 1.4 GiB | 7,014 |
| direct, a tenth [hacked](../docs/testing.md#hacked-meters), reports held back, and two nodes down | 12.0, 12.3 s | 0.9, 2.9 s | 89, 96 µs | 1.5 GiB | |
| through eight gateways | 0.46, 0.46 s | 0.5, 0.6 s | 45, 46 µs | 1.4 GiB | 1,402 |

| target | version 0.1 | must / aim | measured |
|---|--:|--:|--:|
| a node's CPU, direct against shared uploads | 11 times | 1.4 / 1.15 | **0.98, 1.02** |
| a gateway's CPU for a reading, units | about 10 | 1.5 / 0.7 | **1.1, 1.2**; aim missed |
| memory, direct, two liars, GiB | 7.1 | 3 / 2 | **1.4** |
| a meter's wire, direct, kB | 23 | 11 / 6 | **7.0**; [aim missed](datagrams.md#not-built-the-proof-only-to-those-who-check-it) |
| a meter's wire, through a gateway, kB | 6.7 | 2.4 / 1.4 | **1.40** |
| cutoff to last total, direct, s | 0.7 | 2 / 0.5 | **0.48** at worst |
| the same with hacked meters and two nodes down, s | over 60 | 30 / 5 | **12.3**; aim missed, as their junk must be verified |

A process's CPU leaves out what the kernel and the tunnel spend on receiving.

**Spread over more machines.** 200,000 direct meters on 50 machines passed, with totals 0.14 s after the cutoff. Neither 500 nor 100 machines could be had for two million.

### Liars, narrow links and power cuts

Here meters share uploads, and all send in the first 10 s. *Before* is the code as it was before [the scheduler](one-scheduler.md) and [faster restarts](restarts.md).
Each side meets the worst liars known for it: `shun` before, and `ambush` now. The cutoff was 40 or 60 s with liars, and 20 s otherwise.

| | before | must / aim | now |
|---|--:|--:|--:|
| cutoff to last total, two liars, s | 6.8, 6.7 | 4 / 2 | **3.1, 3.0, 3.2**; aim missed, mostly in two stalled views |
| the same, with a needed node at 300 Mbit/s, s | 11.7 | 10 / 4 | **3.0, 3.4** |
| bytes from peers into that node, for a reading | 296 | 100 / 60 | **60** under `ambush`, 53 under `shun`. **Missed under `phantom`: 190** |
| all seven killed from 4 s before the cutoff to 2 s after, s | 17.5, 18.2, 18.0 | 15 / 6 | **7.5, 11.5, 11.3**; aim missed |
| no faults: cutoff to last total, s | 0.67 | | 0.47 |
| no faults: CPU, µs | 49 | 1.05 times / 1 | 47 |
| no faults: memory, GiB | 1.5 | 1.05 times / 1 | 1.5 |

The last two runs of each row on wide links were timed alternately, and those without faults once each. `phantom` was measured before the change that took `ambush` from 149 bytes to 60. It would still miss, since those liars
[push over 100 bytes unasked](uploads-in-order.md#what-is-left-bytes-that-a-liar-pushes), though they delay the totals by only 0.8 s. [Promises](../docs/promises.md#latest-results) has runs with real power cuts.

If all two million send in the last 5 s, verifying takes until 11 s after the cutoff.

### Under siege

For two intervals, 1,000 loopback addresses at each node flooded every route with reads, and stalled the responses. They shared the node's cores.

| | calm | besieged | allowed |
|---|--:|--:|--:|
| readings saved | 3,986,743 | 3,986,743 | the same |
| peak memory of a node, MiB | 1,529 to 2,021 | 2,063 to 2,821; at most 887 more at any node | 1,024 more |
| cutoff to the last node's totals, s | 0.56 | 0.56 | 2 more |

## On one machine

    scripts/benchmark

This plays one interval against seven real nodes on loopback, at several sizes and on each path, with a fresh seed. Every run must pass `gridsum-lab check`.
`--meters 20000` is a quick try, and `--help` lists the rest. The figures below are from an idle 32-core AMD EPYC without IFMA, where a reading costs about two and a half times as much.

### Against version 0.1

200,000 meters that share uploads, timed alternately: `scripts/benchmark --meters 200000 --paths batched --cutoff-s 30`.

| | version 0.1 | version 0.2 | ratio of medians | worst pair |
|---|--:|--:|--:|--:|
| CPU, µs (must 1.05 times, aim 0.9) | 151, 147, 144 | 158, 139, 142 | 0.96 | 1.05 |
| CPU, units | 2.78, 2.85, 2.89 | 3.25, 2.75, 2.76 | 0.97 | 1.17 |
| cutoff to last total, ms | 364, 358, 340 | 161, 131, 141 | 0.39 | 0.44 |
| memory, MB | 448, 374, 375 | 618, 439, 449 | 1.20 | 1.38 |

The ranges of CPU overlap, so there is no gain to claim. Memory is a fifth higher at this size.

### One node under a flood

Three runs each. The first two rows are from `experiments/one_node.py`, with the node on 8 cores, and the others from `scripts/benchmark --meters 200000 --paths direct --flood 5`.

| | must / aim | measured |
|---|--:|--:|
| new reports admitted a second, none dropped | 200,000 / 400,000 | 208,000 in all three. At 300,000 the kernel dropped 4 to 15%, and at 420,000 up to 3%; we do not know why fewer. |
| a forged datagram, kernel included, units | 0.25 / 0.1 | 0.13, 0.11, 0.12 |
| readings lost beside forgeries and replays at five times the honest rate | 0 | 0, though acks took 8 to 11 s (p99) |
| bytes that those drew, for each sent | under 1 | 0.05 |

## Changes under load

The target is that, with two million meters under load, a change of 100,000 rows and a rotation lose no reading and delay no total by more than 2 s. One run on [separate machines](#more-meters-on-each-machine) met it, and passed `gridsum-lab check`.
Intervals were 50 s long, with a cutoff of 30 s, a sharp burst and a notice of three intervals. The nodes had real registers, and each operator ran `gridsum ceremony rotate`.

| interval | what happens | readings | lost | cutoff to last total, ms |
|--:|---|--:|--:|--:|
| 0 | nothing yet; afterwards the utility applies for 100,000 new meters | 1,900,000 | 0 | 352 |
| 1 | the rows are adopted | none | | 250 |
| 2 | nodes derive the next epoch's pads, for 47 s, and [the rotation waits](certified-changes.md#a-change-waits-for-its-pads) | 1,900,000 | 0 | 326 |
| 3 | the rotation is adopted | none | | 245 |
| 4 | the new roster holds | 2,000,000 | 0 | 342 |
| 6 | the new keys hold | 2,000,000 | 0 | 403 |

The two intervals that adopted a change carried no readings, so that the meters' machines had time to make reports. Deriving pads slowed the burst's receipts from about 12 s to 16 s (p99). A node's memory peaked at 3.4 GiB, with two epochs' pads.

`scripts/benchmark changes` plays the same on one machine. [The journal](certified-changes.md#under-load) has two runs of it with 300,000 meters that failed, one of them before changes waited for their pads.
