# Where things stood at d9c22dcf

This is a record. [Where things stand](where-things-stand.md) has replaced it. The target is the bad day: outages and overloads that cost no reading, and twice the meters on a machine.
[The state at cc2582cd](where-things-stood-at-cc2582cd.md) has the earlier targets. **Neither is met. A lost region cost no reading with a million meters, nor a carrier's return with half a million. With five million both do. A machine carries five million, as it did.** The last runs and checks were of 85757a8f, and no product code has changed since.

## The worst first

- **The bad day's one number is missed.** With five million meters [on separate machines](the-bad-day-on-separate-machines.md), a carrier's return lost about 3.5% of an interval, and a lost region 1,051 readings of dying meters. The links were full. They carried less than the sizing table asks, and no better ones were tried.
- **Ten million meters are not carried beside two liars:** 4.7% were lost on those links. [The fixes](a-full-network.md) cut the waits there, and not the loss.
- **With AVX2 the main job is no faster than at cc2582cd,** and misses [every must](#speed). It takes 12 to 17% more memory. The cause is not known.
- **Full cells still lose up to 3% of an interval,** where the must is 0.5%. [No fix is left](bugs/bug-full-cell-loses-to-bunching.md) within wire format 4.
- **After an outage, older readings' receipts come up to 15 minutes late,** where 60 s are promised. [The single sender brought that](bugs/bug-old-receipts-wait-for-quiet-time.md).
- **One liar can hold an interval up after power cuts** at up to four sites, or [an uneven return](bugs/bug-uneven-return-waits.md), [until a person steps in](bugs/bug-forgetful-anchor-waits.md).
- **The last check lost 252 unsaved readings** that had reached only one far operator, [on busy cores](the-last-check-of-the-bad-day.md#what-broke). That and [a meter that misses a handover](bugs/bug-last-meter-misses-handover.md) were found too late for a fix to be tried.
- **Rust and Python have grown by 8.8%,** and may grow by 5. [A search](trimming-the-code.md) found little that could go. The manual is at its cap.
- **Speed work landed out of turn.** ce99c714, c7d6a0b5, cbba6fd1 and 21a85f2c came while the full network and the full cell still had fixes to try. Those have been tried since.

## Bugs

[30 are open](../README.md#known-issues), and two delays have no test yet. There were 73 at cc2582cd, and the aim is 30. Three give a wrong answer or leak, and nine lose an unsaved reading.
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
| Each bug that gives a wrong answer, leaks or loses has had a real attempt. | All but the handover above. The full network and [the full cell](bunching.md) have had theirs, and are open in part. |

## Meters that do not feed an overload

[Custody](custody.md) and [the single sender](one-sender.md) are built. Meters on shared links do without custody, which [lost more there](copies-on-a-mesh.md).

| | must / aim | cc2582cd | now | runs |
|---|--:|--:|--:|---|
| two million, sharp: datagrams for a reading | 1.3 / 1.05 | 2.8 to 3.1 | 1.01, **but about 2.2 with AVX2** | one, on 72e19479; [three](the-final-timing.md) |
| beside two liars: datagrams | 1.9 / 1.4 | 3.5 to 4.0 | 1.66, **but 3.2 or more with AVX2** | [three each, in turn](waits-in-custody.md#figures), on 890c7044; [three](the-final-timing.md) |
| beside two liars: the slowest receipt, s | 70 / 45 | 80 to 104 | 57 to 60 | those of 890c7044 |
| beside two liars: cutoff to the last total, ms | | 272 to 294 | **330 to 426** | the same |
| with a cutoff of 10 s: living meters not saved | a fifth / none | 75,000 to 124,000 | 3,400 to 21,000, **by a change to the lab and not the product** | [three each, in turn](a-short-cutoff.md) |
| the overload of one machine: datagrams | 13 / 7 | 20 to 23 | **25: missed** | [one](a-full-network.md#what-is-left) |
| a carrier's return: lost, and datagrams | none; 6 | 4.7%; 9.7 | none; 3.5. **Five million lose 3.5%.** | [one, with thousands of meters](the-last-check-of-the-bad-day.md), and none lost of 500,000 in another |
| backhaul and power together: lost | none | 0.4% | none | one, with thousands |
| cells of 50 kbit/s: lost | none | up to 52%, with a shorter notice | none | [one, for seven intervals of twelve](a-cells-quiet-time.md#on-real-processes) |
| a cell of 37.5 kbit/s: lost in the worst | 0.5% / none | up to 70%, with a shorter notice | 0.2%. **A cell of 500 loses up to 3%, and the last check's two cells 2.6%: missed.** | [two, for nine intervals of twelve](bunching.md). Each record fails the check, for late receipts. |
| the time and routine questions there, of the bytes | 25% / 10% | 75% | 16% | the same |
| the link for 2,000 meters through relays, kbit/s | 434 / 260 | 434 | 434 | |

**The carrier's gain is not the single sender's.** The meter of bee6d361 lost none either, so some or all of cc2582cd's losses are its lab's doing. Old meters with new nodes, and new meters with old nodes, kept every rule in five cases of the promise check.

## Stalls and overloads

[One scheduler](scheduling-rounds.md) orders a worker's rounds, and a crowded node [drops questions](shedding.md) that it cannot answer yet. These are one or two runs each on a very busy machine, and were not taken in turn.

| | must / aim | cc2582cd | now |
|---|--:|--:|--:|
| the live interval after a stall of eleven, s after its cutoff | 60 / 5 | 109, 145 | 1.2 |
| the same in the promise check's `backlog-3`, `backlog-12` and `backlog-wiped` | 15 / 5 | | 6.8; 7; 14 |
| from the return to the last total, s | about 50 | 126, 162 | 38 |
| intervals of eight that an overload publishes in 300 s | all, at 80% of the cores' pace | 0, and 8 on a quicker machine | 8, at the calm pace. It is now only 1.1 to 1.4 times the capacity. |
| the same with the meters of cc2582cd | the same | 0 | **6, at 60% on 87f39672: missed** |
| an alert before the first late total | at about 70% | none | six intervals before, in one run |
| a start fetches no evidence that it has | | all of it | none |

## Speed

These are ratios of medians against cc2582cd, three runs each in turn, on 32 quiet cores with only AVX2. Every run passed the check. [The final timing](the-final-timing.md) has each run, and the baseline.

| | must / aim | ratio | build |
|---|--:|--:|---|
| the main job: a node's CPU | 0.7 / 0.5 | **1.01** | 85757a8f |
| its receipts' p99 | 0.7 / 0.4 | **1.31** | the same |
| beside liars: CPU | 0.7 / 0.5 | **0.96** | the same |
| beside liars: p99 | 0.7 / 0.4 | **1.03** | the same |
| beside liars: peak memory | 1.0 / 0.8 | **1.12** | the same |
| 20,000 meters: CPU; cutoff to totals | 1.05 / 0.9 | 0.85; 1.01 | a9b64214 |
| hacked meters | 1.05 / 0.9 | not run | |
| one node with six million meters: CPU with AVX2 | 0.75 / 0.55 | **0.98,** [on a disturbed host](clues.md) | c4fb7f8c |
| the same with IFMA | 0.7 / 0.5 | not run | |

On a quicker machine with IFMA, one run each of c205d171 gave 0.79 for the main job's CPU, 0.92 for its p99 and 1.07 for memory.
One small node among stand-ins, with only the verifier's changes, took **0.80** of the CPU with IFMA and 0.75 with AVX2.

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
| five million through a carrier's return | none lost | **about 3.5% lost: missed** |
| five million through a lost region | none lost, and the next interval on time | **1,051 dying meters' readings lost: missed.** Totals came 16 s after the cutoff, and the delayed ones 145 s after the return. |
| meters on a machine, beside two liars | ten million; the aim is twenty | **five million: missed.** 7.5 million lost about 5%, and ten 4.7%. |
| 2.4 million each minute through relays | none lost | none, with totals 7 s after the cutoff at worst |

## The utility's work

All five parts are built, and [a tester who wrote none of them](a-utilitys-second-week.md) did all five from the manual, in a week of 2 s intervals with 416 meters. Every total and invoice was exact. **The system's estimate had a bias of 1.2% there,** from a district of 20 homes that never has a total.

| | must | now |
|---|--:|---|
| [the estimate's bias](estimates-in-the-feed.md) | under 1% | Under 0.1% for districts, and 0.75% for the system. **With a tenth of the homes in no total, that holds in only 39% of the draws.** |
| [a dark district's error](dark-districts.md) | better than 7% and the ratio | 2.6 to 6.3%, against 3.0 to 7.2. **It is 8 to 22% for a solar district that is unlike the others,** and loses to the ratio in one week. |
| [switched feeders](switched-feeders.md) | history stays | done |
| [a polled fleet](mailboxes.md) | 200 meters, with exact invoices across a rotation | Done. It must be polled every 45 minutes: at four hours over half are lost. |
| [tokens](reloading-tokens.md) and [backups](backups.md) | no restart, and a backup after each handover | Done. The backup has not run under systemd. |
| [flapping](flapping.md) | no ordinary meter is named | none of 390, in simulated runs |

## A newcomer's afternoon

| | must / aim | now |
|---|--:|--:|
| words in the README | 1,000 | about 700 |
| words in the manual | 59,000 / 45,000 | about 59,000 |
| `scripts/test` on 8 cores, after the build, minutes | 10 | 6.1, in one run on 5c04a172 |
| the tests' cold build, core-minutes | fewer | 59, from 64, in one run each |
| Rust and Python against cc2582cd | +5% / fewer | **+8.8%: missed** |
| crates | about 30 | [32](merging-crates.md) |
| benchmark and load scripts | 3 | 3 |

The code for old programs is deleted. Of the four mismatches with libraries and standards, [three are mended](commonware-contracts.md), though the storage's decoy stays, and the manual states MQTT's.
[`node`](layout-of-the-node.md) and [`meter`](layout-of-the-meter.md) are laid out by subject. [A newcomer](a-newcomers-afternoon.md) followed a report and ran the demo, but placed only three rules of five before the map was mended, and had no time to finish `scripts/test` on four cores.
Two old formats stay in the live protocol, since [confining them would split the roots](register-snapshots.md).

## The last checks

| check | result on 85757a8f | not run |
|---|---|---|
| [the promises](the-last-check-of-the-bad-day.md), with a new seed and a second judge | No saved reading was lost, and no total was wrong. 147 cases kept every rule, and **4 did not.** | `backlog-12`, the cells beyond four intervals, and all but 4 of the campaign's 285 cases, of which 2 broke a rule |
| [seeds, mutants and fuzzers](seeds-mutants-and-fuzzers.md) | **7 of 10,300 new seeds fail,** probably since simulated nodes inherit no time. All 84 mutants are caught. Another random test found that [a meter can spin](bugs/bug-last-resort-spins.md). The model proves custody, with conditions. | more than two core-minutes of each fuzzer. The model lacks anchors, clocks, disowning and dating. |
| [an upgrade from cc2582cd](upgrading-from-cc2582cd.md), twice | It lost no reading, and old totals and invoices were the same. Old meters and readers went on working. | packages, load, liars, PostgreSQL and firmware |

- Some of the new tests were not seen to fail without their fixes. [One test had been deleted in silence, and two weakened](a-newcomers-afternoon.md). The first is back, as an expected failure.
- Each new design was attacked on paper before it was built. The last fixes, to the network, the lanes and the cells, were attacked on real processes only by the last check.
- `.ci/run` skips the seven tests that need the public samples, unless `GRIDSUM_SAMPLES` is set. They passed on 85757a8f.
