# Where things stand

This is the state of version 0.3.0, which is not yet released. The target is the bad day: outages and overloads that cost no reading, and twice the meters on a machine.
[The state at cc2582cd](where-things-stood-at-cc2582cd.md) has the earlier targets. **Neither is met. The outages have been played only with thousands of meters, and a machine carries no more than it did.**

## The worst first

- **Ten million meters are not carried beside two liars.** [Four runs on separate machines](the-bad-day-on-separate-machines.md) lost 1 to 18%, and even five million lost 105 readings. Meters' probes and copies fill the network, and the checks are not the limit. Those machines were poorer than the sizing table's. **On the same ones, older nodes did as well or better.** It has fixes left to try, and no test.
- **With AVX2 the main job is no faster than at cc2582cd,** and misses [every must](#speed). Its receipts are 15 to 23% slower, and it takes 9% more memory. The cause is not known.
- **A cell of 37.5 kbit/s loses up to 3% of an interval, and one of half the size 6%,** where the must is 0.5%. [Its window is too full](bugs/bug-full-cell-loses-to-bunching.md), and fixes are left to try.
- **The overload of one machine takes 26 datagrams a reading,** where the must is 13 and 87f39672 took 21. That is untraced.
- **2.4 million meters a minute lose 0.5%** of a minute in which a node dies beside a liar.
- **Rust and Python have grown by 8.4%,** and may grow by 5. About 1,600 of those lines are scripts that only now count, since they got an extension. The manual is at its cap, and the Cortex-M0 has under 100 bytes of flash left.

## Bugs

[23 are open](../docs/known-issues.md), and one more has no test yet. There were 73 at cc2582cd, and the aim is 30. Three give a wrong answer or leak, and seven of those listed lose an unsaved reading.
Seventeen became limits that an internal review upheld, most of them after a fix in part. [The index](bugs/README.md) has each, and [some leads](finds-without-tests.md) are untraced.

| must | state |
|---|---|
| The test of a wiped node passes 108 times of 108, with 36 at once. | 108 of 108 on 7a957635. Its one earlier failure was [the test's own](anchor-tails.md#one-failure-in-108), and it was replaced. |
| A reading is from its own interval, whatever the cutoff. | [New meters bound it on both sides](fresh-times.md). Old ones keep the fault at long cutoffs, and no cutoff is refused. [One case is open](bugs/bug-misdated-report-meets-stall.md), which needs replayed times, a liar and a stall. |
| Each round checks its own roster, a renamed district keeps its totals, and a restore keeps allowances. | [Done](register-snapshots.md), if the registers [give both names](renaming-a-district.md). |
| The seven faults of real networks. | [Fixed](real-networks.md), and a proxy that falls silent too. |
| The scripts of the networks' and the trial's faults, and of a leap beside the power. | All pass on f340cb1b, but that [a power cut must still mark a bill](power-cuts-mark-bills.md). |
| No energy is billed twice, for seeds 100 to 299. | [One rule of conservation](conserving-energy.md). All 200 pass, on builds from before the last changes to the rows' checks. |
| A new class by every route; a new meter beside a handover; a handover with UDP blocked. | The first is done, and [the second](bugs/bug-announced-file-loses-readings.md) in part. [The third](bugs/bug-blocked-udp-holds-handover.md) is done, but for `submit`'s first two runs. |
| Each bug that gives a wrong answer, leaks or loses has had a real attempt. | Yes. But two that were found beside the speed work have fixes left to try: the full network and the full window. |

## Meters that do not feed an overload

[Custody](custody.md) and [the single sender](one-sender.md) are built. Meters on shared links do without custody, which [lost more there](copies-on-a-mesh.md).

| | must / aim | cc2582cd | now | runs |
|---|--:|--:|--:|---|
| two million, sharp: datagrams for a reading | 1.3 / 1.05 | 2.8 to 3.1 | 1.01 | one |
| beside two liars: datagrams | 1.9 / 1.4 | 3.5 to 4.0 | 1.66 | [three each, in turn](waits-in-custody.md#figures) |
| beside two liars: the slowest receipt, s | 70 / 45 | 80 to 104 | 57 to 60 | the same |
| beside two liars: cutoff to the last total, ms | | 272 to 294 | **330 to 426** | the same |
| with a cutoff of 10 s: living meters not saved | a fifth / none | 75,000 to 124,000 | 3,400 to 21,000, **by a change to the lab and not the product** | [three each, in turn](a-short-cutoff.md) |
| the overload of one machine: datagrams | 13 / 7 | 20 to 23 | **26: missed** | [one](waits-in-custody.md) |
| a carrier's return: lost, and datagrams | none; 6 | 4.7%; 9.7 | none; 3.6 | [one, with 6,000 meters](the-bad-day.md#the-figures) |
| backhaul and power together: lost | none | 0.4% | none | the same |
| cells of 50 kbit/s: lost | none | up to 52%, with a shorter notice | none | [one, for seven intervals of twelve](a-cells-quiet-time.md#on-real-processes) |
| a cell of 37.5 kbit/s: lost in the worst | 0.5% / none | up to 70%, with a shorter notice | **1.8 and 3.0%: missed** | two, for four intervals, on busy cores. Every record fails the check. |
| the time and routine questions there, of the bytes | 25% / 10% | 75% | 14 to 17% | the same |
| the link for 2,000 meters through relays, kbit/s | 434 / 260 | 434 | 434 | |

**The carrier's gain is not the single sender's.** The meter of bee6d361 lost none either, so some or all of cc2582cd's losses are its lab's doing. Old meters with new nodes, and new meters with old nodes, kept every rule in five cases of the promise check. None of that check's `bad-day-*` cases has had a sound run.

## Stalls and overloads

[One scheduler](scheduling-rounds.md) orders a worker's rounds, and a crowded node [drops questions](shedding.md) that it cannot answer yet. These are one or two runs each on a very busy machine, and were not taken in turn.

| | must / aim | cc2582cd | now |
|---|--:|--:|--:|
| the live interval after a stall of eleven, s after its cutoff | 60 / 5 | 109, 145 | 0.5 |
| the same in the promise check's `backlog-3`, `backlog-12` and `backlog-wiped` | 15 / 5 | | 6.8; 7; 14 |
| from the return to the last total, s | about 50 | 126, 162 | 37 |
| intervals of eight that an overload publishes in 300 s | all, at 80% of the cores' pace | 0, and 8 on a quicker machine | 8, at the calm pace. It is now only 1.1 to 1.4 times the capacity. |
| the same with the meters of cc2582cd | the same | 0 | **6, at 60% on 87f39672: missed** |
| an alert before the first late total | at about 70% | none | six intervals before, in one run |
| a start fetches no evidence that it has | | all of it | none |

## Speed

These are ratios of medians, for a9b64214 against cc2582cd, three runs each in turn, on 32 quiet cores with only AVX2. Every run passed the check. Each build played with its own fleet, and the new one has twice the threads on the same full machine, so that is one suspect. Clues that an overloaded relay leaves out are another.

| | must / aim | cc2582cd | now | ratio |
|---|--:|--:|--:|--:|
| the main job: a node's CPU for a reading, µs | 0.7 / 0.5 | 48, 43, 52 | 51, 49, 46 | **1.04** |
| its receipts' p99, s | 0.7 / 0.4 | 25, 17, 33 | 31, 32, 23 | **1.23** |
| beside liars: CPU | 0.7 / 0.5 | 56, 59, 56 | 53, 69, 50 | **0.94** |
| beside liars: p99 | 0.7 / 0.4 | 26, 26, 28 | 30, 52, 26 | **1.15** |
| beside liars: peak memory, MiB | 1.0 / 0.8 | 1,496, 1,491, 1,496 | 1,627, 1,801, 1,611 | **1.09** |
| 20,000 meters: CPU | 1.05 / 0.9 | 296, 260, 280 | 237, 261, 233 | 0.85 |
| 20,000 meters: cutoff to totals, ms | 1.05 / 0.9 | 112, 113, 112 | 113, 117, 111 | 1.01 |
| hacked meters | 1.05 / 0.9 | | not run | |

On a quicker machine with IFMA, one run each gave 0.79 for the main job's CPU, 0.92 for its p99 and 1.07 for memory.

With AVX2 a meter's bytes rose by 22% in the calm runs, so the datagrams in the table above, which are from before this work, need playing again.
One small node among stand-ins, with only the verifier's changes, took **0.80** of the CPU with IFMA and 0.75 with AVX2. The musts are 0.7 and 0.75, at six million meters.

| | must / aim | now | runs |
|---|--:|--:|---|
| a wiped node is ready, against cc2582cd | 0.5 / 0.3 | 0.40 | two, with 300,000 meters and not a million |
| [the lab](a-cheap-lab.md) makes a report; a roster and pads | 0.33 | 0.27; 0.20 | three |
| [commands with 35 million meters](a-national-fleet.md), GB | 8 | up to 6 | one each. Audits, invoices and amended rosters were not run, and the last may miss. |

[The lean verifier](lean-verifier.md), [clues](clues.md) and [the rest of the node](the-flat-profile.md) say what each change gained.

## Separate machines

| [question](the-bad-day-on-separate-machines.md) | must | one run each |
|---|---|---|
| power cuts of nodes and anchors | nothing saved or in custody is lost | none of 593,000, in five cuts, on 87f39672 |
| five million through a carrier's return and a lost region | none lost | **not played** |
| meters on a machine, beside two liars | ten million; the aim is twenty | **about five million: missed** |
| 2.4 million each minute through relays | none lost | **12,887 lost: missed** |

## The utility's work

All five parts are built. **No independent trial has played the week,** and only the mailboxes and the gateway's tokens have been tried by someone who did not write them.

| | must | now |
|---|--:|---|
| [the estimate's bias](estimates-in-the-feed.md) | under 1% | Under 0.1% for districts, and 0.75% for the system. **With a tenth of the homes in no total, that holds in only 39% of the draws.** |
| [a dark district's error](dark-districts.md) | better than 7% and the ratio | 2.6 to 6.3%, against 3.0 to 7.2. **It is 8 to 22% for a solar district that is unlike the others,** and loses to the ratio in one week. |
| [switched feeders](switched-feeders.md) | history stays | done |
| [a polled fleet](mailboxes.md) | 200 meters, with exact invoices across a rotation | Done. It must be polled every 45 minutes: at four hours over half are lost. |
| [tokens](reloading-tokens.md) and [backups](backups.md) | no restart, and a backup after each handover | Done. The backup has not followed a real handover, nor run under systemd. |
| [flapping](flapping.md) | no ordinary meter is named | none of 390, in simulated runs |

## A newcomer's afternoon

| | must / aim | now |
|---|--:|--:|
| words in the README | 1,000 | about 700 |
| words in the manual | 59,000 / 45,000 | about 58,900 |
| `scripts/test` on 8 cores, after the build, minutes | 10 | 6.1, in one run on 5c04a172 |
| the tests' cold build, core-minutes | fewer | 59, from 64, in one run each |
| Rust and Python against cc2582cd | +5% / fewer | **+8.4%: missed so far** |
| crates | about 30 | 39 |
| benchmark and load scripts | 3 | 3 |

The code for old programs is deleted. Of the four mismatches with libraries and standards, [three are mended](commonware-contracts.md), though the storage's decoy stays, and the manual states MQTT's. `node` and `meter` have their old layout.
Two old formats stay in the live protocol, since [confining them would split the roots](register-snapshots.md).

## What has not been run since cc2582cd

- The whole promise check, the campaign, the fuzzers and the mutants. The simulator has had about 700 fresh seeds. Three of them found a fault in a new rule, which is mended.
- An upgrade of a committee by the changelog. Two lab committees of cc2582cd were [restarted as new ones in an open interval](attacking-the-lean-node.md), and lost nothing.
- A node that passes a meter's nonce on, together with such a meter.
- Some of the new tests were not seen to fail without their fixes.
- Each new design was attacked on paper before it was built, and by reading afterwards. On real processes f340cb1b had a short test by a reviewer who wrote none of it: three scenarios of whole meters, two records of clients, and 60 real meters, old and new. No total was wrong and no on-time reading lost, but [it left a lead](finds-without-tests.md). The lean verifier and clues kept every rule in [18 small runs](attacking-the-lean-node.md). The cells' changes have had no such test.
- `.ci/run` skips the seven tests that need the public samples, unless `GRIDSUM_SAMPLES` is set. They passed on c4fb7f8c.
