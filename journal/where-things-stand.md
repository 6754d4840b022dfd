# Where things stand

This is the state of version 0.3.0, which is not yet released. The target is the bad day: outages and overloads that cost no reading, and twice the meters on a machine.
[The state at cc2582cd](where-things-stood-at-cc2582cd.md) has the earlier targets. **None of the bad day's four events has been played yet.**

## The worst first

- **A lasting overload still nearly stops the totals.** They come in order, but at 17 to 42% of what the cores can check. [With the new meters it was worse](scheduling-rounds.md#figures) than with the old.
- **Beside liars, receipts are slower than at cc2582cd.** The slowest 1% take 42 s and not 27. [The cause is not known](custody.md#the-meter), and the lab's liars have new lies too.
- **A new case of the promise check, `backlog-3`, broke B15** in its one run. It may be sized as an overload, but is unchanged.
- **On separate machines, cc2582cd lost 25 dying meters' readings** beside two liars, on a link that meets the sizing table. [That run](where-the-time-goes.md#the-run-that-failed) has not been repeated with custody.
- **Six open bugs give a wrong answer or leak,** and 14 lose an unsaved reading or a total.
- The firmware with billing has under 1 KB of flash to spare. The Cortex-M0 fits only with a BLAKE3 of our own, which costs a report a quarter more instructions.

## Bugs

[40 are open](../docs/known-issues.md), and two more have no test yet. There were 73 at cc2582cd, and the aim is 30. Of those 73, 25 are fixed, and 11 became limits that an internal review upheld. Three of the 40 are new, and some 30 more were found and fixed. [The index](bugs/README.md) has each.

| must | state |
|---|---|
| The test of a wiped node passes 108 times of 108, with 36 at once. | **Missed: 107 of 108 on 5c04a172,** after 108 of 108 on 5caf2fd8. The test is unchanged, and [the failure](anchor-tails.md#one-failure-in-108) looks like another cause. [Tails and whole votes](anchor-tails.md). |
| A reading is from its own interval, whatever the cutoff. | [New meters bound it on both sides](fresh-times.md). Old ones keep the fault at long cutoffs, and no cutoff is refused. [One case is open](bugs/bug-misdated-report-meets-stall.md), and the fix [caused another bug](bugs/bug-long-cutoff-needs-three.md). |
| Each round checks its own roster, a renamed district keeps its totals, and a restore keeps allowances. | [Done](register-snapshots.md), if the registers [give both names](renaming-a-district.md). |
| The seven faults of real networks. | [Fixed](real-networks.md). One more of their kind [is open](finds-without-tests.md). |
| No energy is billed twice, for seeds 100 to 299. | [One rule of conservation](conserving-energy.md). All 200 pass, on builds from before the last changes to the rows' checks. |
| A new class by every route; a new meter beside a handover; a handover with UDP blocked. | The first is done. [The second](bugs/bug-announced-file-loses-readings.md) and [the third](bugs/bug-blocked-udp-holds-handover.md) are fixed in part. |
| The figures that people are shown. | Fixed, but that [a power cut must still mark a bill](power-cuts-mark-bills.md). |

These wrong answers and losses have had no real attempt yet: boots-follow-jump with four clocks, wrong-gateway-clock-needs-five, full-annex-refuses-district, upload-cut-short, and the five bugs of meshes. So speed work may not land yet.
An internal review also upheld crowd-outnumbers-places as a limit, and mesh-of-older-plan for a partition of all five honest operators. Neither has its pin yet, so both are still open. [Some leads](finds-without-tests.md) are untraced.

## Meters that do not feed an overload

[Custody](custody.md) is built at nodes and relays, and in meters that know of no shared link. The meter's single sender is not.

Two million meters sent in a sharp burst beside two liars, on one quiet machine with 32 cores and AVX2, with seeds 8811 to 8813. The builds took turns. All six runs passed the check, and lost no reading that was owed a place.

    gridsum-lab scenario --out town --meters 2000000 --interval-s 900 --cutoff-s 60 --intervals 1 --burst sharp --seed 8811 \
        --fault 'kind="lie", nodes=[2,5], strategy="all", at_s=0'
    gridsum-lab run town --out record --relayed --threads 8 && gridsum-lab check town record

| | must / aim | cc2582cd | 5caf2fd8 |
|---|--:|--:|--:|
| datagrams for a reading | 1.9 / 1.4 | 4.6, 3.9, 4.1 | **2.6, 2.9, 2.5: missed** |
| the slowest receipt, s | 70 / 45 | 78, 91, 104 | **104, 104, 92: missed** |
| receipts' p99, s | | 30, 27, 27 | **39, 44, 42** |
| receipts' median, s | | 18, 15, 17 | 16, 15, 15 |
| cutoff to the last total, ms | | 387, 342, 369 | 309, 364, 346 |
| the five honest nodes' CPU, s | | 598, 561, 585 | 604, 551, 567 |
| the largest honest node's memory, MB | | 1,586, 1,485, 1,501 | 1,606, 1,588, 1,542 |
| bytes that meters sent, GB | | 1.92, 1.74, 1.80 | 1.87, 2.00, 1.98 |

| other musts | must | state |
|---|--:|---|
| datagrams in the sharp burst, with no fault | 1.3 | 1.00 for 2.23, in one run with only 250,000 meters |
| meters not saved under a cutoff of 10 s | a fifth | not measured |
| datagrams in the overload of one machine | 13 | not measured |
| lost in a carrier's return, and on cells of 50 and 37.5 kbit/s | none; none; 0.5% | not measured |
| the time and routine questions, as a share of a cell's bytes | 25% | unchanged at 75% |
| the link for 2,000 meters through relays, kbit/s | 434 | unchanged |

## Stalls and overloads

[One scheduler](scheduling-rounds.md) orders a worker's rounds. These are one or two runs each, with 60,000 meters on a very busy machine.

| | must / aim | cc2582cd | now |
|---|--:|--:|--:|
| the live interval after a stall of eleven, s after its cutoff | 60 / 5 | 109, 145 | 19.5 |
| from the return to the last total, s | about 65 | 126, 162 | **92: missed** |
| intervals of eight that an overload publishes in 300 s | all, at 80% of the cores' pace | 0 | **2: missed** |
| an alert before the first late total | at about 70% | none | six intervals before, in one run |
| a start fetches no evidence that it has | | all of it | only that since the last daily pass |

## Speed

No speed work has been done. [Where the time goes](where-the-time-goes.md) has the table to choose it by. One 8-core machine carries five million meters, where the must is ten and the aim twenty.

## The utility's work

Not begun: estimates in the feed, figures for dark districts, switched feeders, a polled fleet, and tokens that reload. A polled fleet could be dated safely if it were heard every 45 minutes, by reckoning, and not every four hours.

## A newcomer's afternoon

| | must / aim | now |
|---|--:|--:|
| words in the README | 1,000 | 740 |
| words in the manual | 59,000 / 45,000 | just under 59,000 |
| `scripts/test` on 8 cores, after the build, minutes | 10 | 6.1, in one run |
| the tests' cold build, core-minutes | fewer | 59, from 64, in one run each |
| Rust and Python against cc2582cd | +5% / fewer | **+3.9%, with most of the work still to come** |
| crates | about 30 | 39 |

The code for old programs is not yet deleted, two of the four mismatches with libraries and standards remain, and `node` and `meter` have their old layout.
Two old formats stay in the live protocol, since [confining them would split the roots](register-snapshots.md).

## What has not been run since cc2582cd

- The whole promise check, the campaign, the fuzzers and the mutants. The simulator has had about 300 fresh seeds, all of anchors.
- An upgrade of a running committee. The migrations have unit tests, and cc2582cd's meters were played against the new nodes.
- Many of the new tests were not seen to fail without their fixes, above all those of networks, custody and the scheduler.
- Each new design was attacked on paper before it was built, and by reading afterwards. On real processes there was only a short test of 6d60d3e3, with one worker: eight scenarios of 3,000 meters with wipes, rollbacks, stalls, liars and loss, and two records of clients under 48 faults. None broke a promise, nor did a third record on 5c04a172 with 15,602 reports, but [they left a bug and a lead](finds-without-tests.md).
- `.ci/run` skips the seven tests that need the public samples, unless `GRIDSUM_SAMPLES` is set. They passed on 5c04a172.
