# What a node does beside the cryptography

**Current.**

## The problem

The nodes' CPU was to fall to 0.7 of cc2582cd's, and over half of it is not cryptography. The slowest 1% of receipts were to take 0.7 as long, with no more memory.

All figures are from four shared cores of a virtual Zen 5, with seven nodes and 250,000 relayed meters, a sharp burst of 30 s and a cutoff of 45 s. That loads four cores as the main job loads 32. Every run passed `gridsum-lab check`.
The same run varied by 5%, which is more than any change here gains. So a gain is the difference in the samples of the functions concerned, from `perf record -e cpu-clock`, with the curve's arithmetic as a yardstick.

## Where it goes

This is 87f39672. The first column is a run of 20,000 meters with `--threads 8`, which is nearly all fixed cost. The second is the difference between 250,000 and 20,000, with two threads. Each is one run.

| threads | s in the interval | µs for each further reading | the largest parts of that |
|---|--:|--:|---|
| jobs | 0.57 | 9.9 | |
| links, the door, verdicts, the log | 2.65 | 6.1 | new pages of the kernel's cache 1.1; signing 0.7; lone hashes 0.4 |
| the round | 0.47 | 2.2 | counting passes 0.2; its table's first touch 0.2, before the burst |
| sending datagrams | 0.05 | 2.1 | all in the kernel: 2.5 datagrams a meter, at 5.5 µs each |
| the relay | 0.21 | 1.2 | verifying verdicts 0.3 |
| reading datagrams | 0.33 | 1.1 | lone hashes 0.3 |
| stubs and the list | 0.09 | 1.4 | new pages 0.5; checksums 0.3 |
| the rest | 0.55 | 0.2 | |
| **all** | **4.9** | **24.1** | |

Two liars add 3.5 s to a node's 9.7. A third of that is in the links and the door, and a fifth on the round's thread, which serves and reconstructs their batches.

**Outside the jobs this is 14 µs, or four times [the floor](the-data-path.md#what-is-left-to-the-roofline), and we did not get it to twice.** Five are the kernel's. A meter in a backlog needs a note and a receipt, and this host takes up to 10 µs for each new page of a file.
Of the other nine, no function but signing has over 0.35. Nearly half of the fixed cost is threads that wake for hundreds of short messages a second, and only longer ticks would lessen those.

## What each change gained

| change | gain by itself, at one node |
|---|--:|
| A socket's drops come from `SO_MEMINFO`. The kernel's whole table of sockets had been read for each, every second. | 0.24 s an interval |
| The jobs' threads sleep at once. Rayon's spin and wake each other first. | 0.10 to 0.12 s; 0.27 with 20,000 meters |
| The last of them to fall asleep is woken first. In turn, all eight had kept pages of the allocator's. | 7 MiB, back to the heap of cc2582cd, with 20,000 meters |
| A forward's tags of custody are hashed in lanes. | 0.2 µs a reading |
| So are the reports of the datagrams that one call has read. | 0.13 µs |
| Parities are solved with a count and an exclusive or for each, and not with lists. | 0.06 s beside liars |

Together that is about 2% of the main job and 10% at 20,000 meters. The other two changes gain no CPU.

### The backlog that tags state

A lying relay can show its meters good tags and keep the receipts. [They then wait](waits-in-custody.md#the-rules) 8 s and one and a half times the stated backlog, and they are the slowest 1%.
A node stated at least what 12,500 reports a second for each core would leave. That is 80 µs a reading, and it had not followed the node's speed. In the main job it makes the first tags say 12.5 s however fast the node is, so those meters wait 27 s. The measured p99 was 25.

The rate is now 25,000, which is a little under a core with AVX2. The slowest rate that is believed stays at 390. With `--threads 1`, which keeps the main job's proportions, one run each beside two liars gave:

| | receipts' p99, s | datagrams a reading |
|---|--:|--:|
| cc2582cd | 27.2 | 2.97 |
| 12,500 | 20.5 | 1.65 |
| 25,000 | 17.9 | 1.69 |

With `--threads 8` on the same cores the rate never binds, and both builds took 18.5 s. There cc2582cd took 14.4.
The scheduler's measured time for a check would need no constant. But it is wall time at a low priority, and so is longest just when the first tags leave.
Two unit tests now have four cores for eight, the longest stated stall doubles, and a fixture has twice the reports for its ten seconds. A reviewer who did not write the change checked that.

### Reports kept for absent peers

A relay kept each group until every peer had confirmed it. So one dead peer left a fifth of all reports there until the cutoff, with their questions, at about 650 bytes each. That is most of what faults added to the memory.

Now peers that have confirmed nothing for 2 s are kept at most 65,536 requests whose meters need nothing more and whose reports a quorum has. They are the oldest, since a peer that returns fetches the newest first. A shorter absence, or a smaller roster, sees no change.

The first version applied to any peer, so that a liar could not keep the memory by confirming a trickle. But a dead peer's share then filled the limit, and a live one that lagged by half a second would have had to fetch. [The run below](#a-slow-node-stops-following) shows what lacking reports can cost. So the worst case beside liars is as it was. The figures here are of that first version.

To try it at this size the limit was 8,192. One operator was killed, and another paused for the first 35 s. There was one run each, of one build.

| | no limit | the limit |
|---|--:|--:|
| the five others' peaks, MiB | 357 to 381 | 331 to 349 |
| the paused node: reports fetched, and forwarded | 152,000; 98,000 | 212,000; 38,000 |
| its CPU, s, and the MiB that it took in | 5.9; 183 | 6.5; 133 |
| its totals after the cutoff, ms | 153 | 142 |

By the sizes, that is 170 to 220 MB at two million meters, and 1.2 GB at ten. To keep nothing for a silent peer would make every short pause cost fetches.

## With the lean verifier

These are two runs each of cc2582cd and c7d6a0b5, which has the lean verifier and the cheap lab too. The second runs were taken in turn. Beside liars the nodes had `--threads 1`.

| | cc2582cd | c7d6a0b5 | ratio of means | must |
|---|--:|--:|--:|--:|
| a node's CPU, s | 9.8, 9.4 | 9.0, 8.4 | **0.91** | 0.7 |
| beside two liars | 12.9, 11.6 | 11.4, 10.2 | **0.88** | 0.7 |
| receipts' p99, s | 9.6, 10.4 | 7.0, 6.4 | 0.67 | 0.7 |
| beside two liars | 27.2, 16.3 | 19.2, 17.7 | **0.85** | 0.7 |
| 20,000 meters: CPU, s | 4.04, 4.03 | 4.05, 4.12 | 1.01 | 1.05 |
| cutoff to the last total, ms | 153, 112 | 135, 113 | 0.94 | 1.05 |

Nearly half of a node's CPU is fixed at this size, and an eighth in the main job. For each further reading it is 24.2 µs and 20.2, or 0.83. So these runs do not promise 0.7 at full size.

## What gained nothing

The first three are in [a patch](../experiments/flat-profile.patch).

| tried | result |
|---|---|
| Looking up a forward's meters in stages, so that their rows come together | 107 ms before, and 102 after |
| Reading meters' marks before the round sets them | 5 ms, and 9 |
| A timer for groups whose notes wait, which are looked at in every period | 43 ms beside liars, and 51 |
| A scalar BLAKE3 for one short message | 180 to 220 ns for two blocks, and the library 250 to 265. Lanes take a fifth of that. |
| Returning freed memory after 4 s, and not 0.4 | no fewer page faults, and 7 MiB more |

**Not tried.** Link-time optimisation would lengthen a build that takes 19 core-minutes after a change to the round, and the profile's cost is in cache misses and the kernel.
Peers' budgets are not tied to the median's. They bound seconds and not readings, so they weigh less as the fleet grows, and an honest peer that catches up would be slowed just when it is needed.

## The single threads

With ten million meters beside two liars on separate machines, 87f39672 took in about 260,000 readings a second at first. Its round used 0.43 to 0.56 of a thread, and its relay 0.23 to 0.38. That is 1.7 to 2.2 µs and 0.9 to 1.5, under the 2.5 that 400,000 a second allow.
In that run the datagrams filled first. The idle cores were not short of jobs: the checks kept pace with what the links brought.

## A slow node stops following

c205d171, which has all of this but the narrower limit, played the same ten million and **lost 7.8%. The nodes of 87f39672 lost 2.9%** with the same fleet. Each is one run. In the first the host withheld 30% of one honest machine, and in the second no more than 17% of any at the start.

| thousands of reports | at 4 s | 8 | 16 | 32 | 45 | 58 |
|---|--:|--:|--:|--:|--:|--:|
| admitted at that machine | 716 | 1,458 | 2,771 | 5,170 | 7,281 | 8,371 |
| certified there | 194 | 285 | 353 | 393 | 409 | 1,574 |
| certified at operator 1 | 258 | 574 | 1,587 | 3,520 | | |

It went on verifying, so its peers had their certificates. But it hardly followed their lanes, and so gave no acks, and beside two liars an honest receipt needs it. Meters then asked until the network dropped first copies. From 8 s to 45 it fetched 10 reports a second, asked for 400 ids, and pulled four times.

We first blamed the rule that takes late lanes for a congested link. The cause was [how few ids a round trip brought](bugs/bug-slow-node-stops-following.md), which is fixed. That code is the same in both builds.

The limit above did not cause it. The trouble began before any relay had 65,536 answers, and that node fetched 350,000 in all, where the others fetched 212,000 to 368,000. We cannot rule out that the clues' bytes helped to tip it.

A run over 50 s lost 18%, while the host withheld 45% of one machine. That is only partly the same fault. Until 24 s the slow node had certified about as many as its peers, who all waited for its passes. From 32 s to 58 it certified 0.6 million, and they 1.5 to 1.7.

## Why totals came later beside liars

[Three runs](waits-in-custody.md#figures) had taken 330 to 426 ms, against 272 to 294 at cc2582cd. **We found no cause in the node.**

| cutoff to the last total, ms | cc2582cd | 87f39672 |
|---|--:|--:|
| 3,000 meters: the first seven intervals of one seed | 129, 122, 105, 185, 130, 685, 660 | 122, 127, 96, 153, 152, 661, 639 |
| 250,000, no fault | 184 | 179, 184, 195, 201 |
| 250,000, two liars | 304, and 1,098 in an overload | 197, 223, 299, 301 |

Beside liars the spread is all in the vote, which took 55 to 150 ms. The lab's liars send the reports that they have held back 100 ms after the cutoff, and in a slow close the threads that run the engine were admitting those.
A vote that ends sooner escapes that. So a small delay can be doubled, and the liars themselves are no longer those of cc2582cd. That is an inference from two profiles, and the full size was not played again.
