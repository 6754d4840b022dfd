# Where things stand

This is the state of version 0.3.0, which is not yet released. The target is the bad day: outages and overloads that cost no reading, and twice the meters on a machine.
[The state at cc2582cd](where-things-stood-at-cc2582cd.md) has the earlier targets. **The bad day has been played only with thousands of meters, and the cells miss their musts. The lost region has no figure.**

## The worst first

- **A cell of 37.5 kbit/s loses up to 16% of an interval** on real processes, where the must is 0.5%. [Meters that lack the time](the-bad-day.md#the-figures) ask for it in a window that has 3% to spare. Half of that run's readings had no answer 15 minutes later, and so had 31 on 50 kbit/s. Both records fail the check.
- **With a cutoff of 10 s, two million meters still lose 45,000 to 58,000 readings,** where cc2582cd loses 60,000 and the must is a fifth. [The losses were not traced](waits-in-custody.md).
- **After a stall of twelve intervals on small nodes, no totals came for over three minutes.** That breaks B15, and our own rule of yielding [makes it worse](scheduling-rounds.md#the-stall-again). It has no test yet.
- **Three bugs that lose readings, and one leak, have had their last attempts only on branches,** which nobody has reviewed. Speed work waits for that. They are mesh-without-quiet-time, which the single sender made worse, full-cell-needs-right-clock, blocked-udp-holds-handover for `submit`, and unseen-outage for Home Assistant.
- **Rust and Python have grown by 5.1%,** and may grow by 5. The manual has no word to spare, and the Cortex-M0 has 1.4 KB of flash.
- On separate machines, cc2582cd lost 25 dying meters' readings beside two liars. [That run](where-the-time-goes.md#the-run-that-failed) has not been repeated with custody.

## Bugs

[25 are open](../docs/known-issues.md), and two more have no test yet. There were 73 at cc2582cd, and the aim is 30. Three give a wrong answer or leak, and eight lose an unsaved reading.
Seventeen became limits that an internal review upheld, most of them after a fix in part. [The index](bugs/README.md) has each, and [some leads](finds-without-tests.md) are untraced.

| must | state |
|---|---|
| The test of a wiped node passes 108 times of 108, with 36 at once. | 108 of 108 on 7a957635. Its one earlier failure was [the test's own](anchor-tails.md#one-failure-in-108), and it was replaced. |
| A reading is from its own interval, whatever the cutoff. | [New meters bound it on both sides](fresh-times.md). Old ones keep the fault at long cutoffs, and no cutoff is refused. [One case is open](bugs/bug-misdated-report-meets-stall.md), which needs replayed times, a liar and a stall. |
| Each round checks its own roster, a renamed district keeps its totals, and a restore keeps allowances. | [Done](register-snapshots.md), if the registers [give both names](renaming-a-district.md). |
| The seven faults of real networks. | [Fixed](real-networks.md), and a proxy that falls silent too. |
| The scripts of the networks' and the trial's faults, and of a leap beside the power. | All pass on f340cb1b, but that [a power cut must still mark a bill](power-cuts-mark-bills.md). |
| No energy is billed twice, for seeds 100 to 299. | [One rule of conservation](conserving-energy.md). All 200 pass, on builds from before the last changes to the rows' checks. |
| A new class by every route; a new meter beside a handover; a handover with UDP blocked. | The first is done. [The second](bugs/bug-announced-file-loses-readings.md) and [the third](bugs/bug-blocked-udp-holds-handover.md) are fixed in part. |
| Each bug that gives a wrong answer, leaks or loses has had a real attempt. | **Not yet:** see above. |

| branch | what its attempt gave |
|---|---|
| `unmerged-thin-links` | The fix for a mesh without quiet time failed. A few slow clocks on a full cell lose about half as many readings, and a whole cell of them slightly more. |
| `unmerged-submit-and-outage` | `submit` loses only its first two runs, and Home Assistant can tell of outages. It changes one test. |
| `unmerged-small-nodes` | After the long stalls every total comes, within 145 s. The live interval takes 89 to 127 s, so B15 is still broken. |

## Meters that do not feed an overload

[Custody](custody.md) and [the single sender](one-sender.md) are built. Meters on shared links do without custody, which [lost more there](copies-on-a-mesh.md).

| | must / aim | cc2582cd | now | runs |
|---|--:|--:|--:|---|
| two million, sharp: datagrams for a reading | 1.3 / 1.05 | 2.8 to 3.1 | 1.01 | one |
| beside two liars: datagrams | 1.9 / 1.4 | 3.5 to 4.0 | 1.66 | [three each, in turn](waits-in-custody.md#figures) |
| beside two liars: the slowest receipt, s | 70 / 45 | 80 to 104 | 57 to 60 | the same |
| beside two liars: cutoff to the last total, ms | | 272 to 294 | **330 to 426** | the same |
| with a cutoff of 10 s: living meters not saved | a fifth / none | 58,000 to 61,000 | **45,000 and 58,000: missed** | three and two |
| the overload of one machine: datagrams | 13 / 7 | 20 to 23 | **19.8 on bee6d361: missed** | one, and none since |
| a carrier's return: lost, and datagrams | none; 6 | 4.7%; 9.7 | none; 3.6 | [one, with 6,000 meters](the-bad-day.md#the-figures) |
| backhaul and power together: lost | none | 0.4% | none | the same. **In process, a return 25 s after the close lost 1.5%.** |
| cells of 50 kbit/s: lost | none | up to 52%, with a shorter notice | **1 of 7,460, untraced: missed** | one, for five intervals of twelve |
| a cell of 37.5 kbit/s: lost in the worst | 0.5% / none | up to 70%, with a shorter notice | **16%: missed** | one, for four intervals |
| the time and routine questions there, of the bytes | 25% / 10% | 75% | **28%: missed** | the same. In process it is 22%, or 1% with a crystal. |
| the link for 2,000 meters through relays, kbit/s | 434 / 260 | 434 | 434 | |

**The carrier's gain is not the single sender's.** The meter of bee6d361 lost none either, so some or all of cc2582cd's losses are its lab's doing. Old meters with new nodes, and new meters with old nodes, kept every rule in five cases of the promise check. None of that check's `bad-day-*` cases has had a sound run.

## Stalls and overloads

[One scheduler](scheduling-rounds.md) orders a worker's rounds, and a crowded node [drops questions](shedding.md) that it cannot answer yet. These are one or two runs each on a very busy machine, and were not taken in turn.

| | must / aim | cc2582cd | now |
|---|--:|--:|--:|
| the live interval after a stall of eleven, s after its cutoff | 60 / 5 | 109, 145 | 7.5, 7.6 |
| the same in the promise check's `backlog-3`, `backlog-12` and `backlog-wiped` | 60 / 5 | | 6.8; **over 190 in the other two: missed** |
| from the return to the last total, s | about 65 | 126, 162 | 65, **78** |
| intervals of eight that an overload publishes in 300 s | all, at 80% of the cores' pace | 0 | 8, at 94 and 83% |
| the same with the meters of cc2582cd | the same | 0 | **6, at 60%: missed** |
| an alert before the first late total | at about 70% | none | six intervals before, in one run |
| a start fetches no evidence that it has | | all of it | none |

## Speed

No speed work has been done. [Where the time goes](where-the-time-goes.md) has the table to choose it by. One 8-core machine carries five million meters, where the must is ten and the aim twenty.

## The utility's work

Not begun: estimates in the feed, figures for dark districts, switched feeders, a polled fleet, and tokens that reload. A polled fleet could be dated safely if it were heard every 45 minutes, by reckoning, and not every four hours.

## A newcomer's afternoon

| | must / aim | now |
|---|--:|--:|
| words in the README | 1,000 | about 700 |
| words in the manual | 59,000 / 45,000 | 58,999 |
| `scripts/test` on 8 cores, after the build, minutes | 10 | 6.1, in one run on 5c04a172 |
| the tests' cold build, core-minutes | fewer | 59, from 64, in one run each |
| Rust and Python against cc2582cd | +5% / fewer | **+5.1%: missed so far** |
| crates | about 30 | 39 |

The code for old programs is deleted. Of the four mismatches with libraries and standards, [three are mended](commonware-contracts.md), though the storage's decoy stays, and the manual states MQTT's. `node` and `meter` have their old layout.
Two old formats stay in the live protocol, since [confining them would split the roots](register-snapshots.md).

## What has not been run since cc2582cd

- The whole promise check, the campaign, the fuzzers and the mutants. The simulator has had about 700 fresh seeds. Three of them found a fault in a new rule, which is mended.
- An upgrade of a running committee. The migrations have unit tests.
- A node that passes a meter's nonce on, together with such a meter.
- Some of the new tests were not seen to fail without their fixes.
- Each new design was attacked on paper before it was built, and by reading afterwards. On real processes f340cb1b had a short test by a reviewer who wrote none of it: three scenarios of whole meters, two records of clients, and 60 real meters, old and new. No total was wrong and no on-time reading lost, but [it left a lead](finds-without-tests.md).
- `.ci/run` skips the seven tests that need the public samples, unless `GRIDSUM_SAMPLES` is set. They passed on 5c04a172.
