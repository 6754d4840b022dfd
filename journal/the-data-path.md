# The data path, rebuilt

**Current.**

## The problem

Outside the curve, a node of 1bd5d95f did about ten times the work that the hardware needs. After [the short report](short-report.md) a reading still took 68 µs, where the target was 50 and the aim 31.

## The steps

They were built side by side, so most were timed on crowded cores, with others landing in between. Each entry says how.

| step | gain by itself | entry |
|---|---|---|
| A group is one buffer, hashed in lanes, and jobs read their own reports. | An id costs 0.4 µs, and not 1.6. The log is read at 720 bytes a reading, and not 1,459; beside liars at about 1,300, and not 8,930. | [one copy](one-copy.md) |
| A group has one order of checkers, and is signed once. | A signature costs 9 µs, and not 20; a check 9, and not 23. | [verdicts](group-verdicts.md) |
| Lanes attest groups. | 0.2 µs, and up to nine times the cost beside liars. Not kept. | [the round's thread](round-thread.md) |
| The table is in columns, and jobs check long batches. | The round's thread takes 2.8 µs, and not 4.6 to 6.5. | the same |
| One task for each link, with AES-GCM. | The links take 0.5 µs. | [links](links.md) |
| The curve | 18 µs, and not 23, with AVX2 | [the curve](the-curve-again.md) |
| A meter asks before it resends. | 0.02 resends a meter, and not 1.3, for two short questions | [thin links](thin-links.md) |
| The wait before a seal is one rule. | Liars that do not claim to lag add 1 s, and not 9. | [the seal](seal-wait.md) |

## At full size

1bd5d95f and daa4e401 ran in turn on an EPYC with 32 threads and AVX2 only, with two million meters, a sharp burst and the seed 978676758. The ratios are of medians.

| | 1bd5d95f | daa4e401 | ratio | must / aim |
|---|--:|--:|--:|--:|
| CPU for a reading, µs | 138, 138, 145 | 42, 40, 71 | 0.30 | 0.4 / 0.25 |
| beside two liars | 172, 167, 184 | 56, 65, 79 | 0.38 | 0.4 / 0.25 |
| wait for a receipt, p99, s | 84, 82, 85 | 17, 15, 73 | 0.21 | 0.35 / 0.15 |
| beside two liars | 107, 107, 121 | 30, 38, 66 | **0.36** | 0.35 / 0.2 |
| cutoff to the last total, s | 19, 20, 24 | 0.27, 0.27, 13.4 | | 1 / 0.5 s |
| beside two liars | 27, 29, 37 | 0.46, 0.58, 8.8 | | 5 / 2 s |
| peak bytes a meter | 1,090, 951, 765 | **646, 644, 762** | | 500 / 300 |
| beside two liars | 926, 910, 921 | **764, 787, 786** | | |
| seconds that the host withheld | 5, 35, 36 | 7, 107, 1,481 | | |

The new build's second and third runs beside liars [left out 3 and 1,116 readings](bugs/bug-pending-without-report.md), and so failed the check. The other ten passed. Beside liars the slowest receipt still took 78 to 84 s.
[The memory](memory.md#five-hundred-bytes) has its own entry.

16744a10, which has later fixes to the meter, played the same seed beside liars on 32, 26 and 20 threads. All three passed the check. CPU was 51, 47 and 48 µs, p99 25, 26 and 35 s, and the last total came after 0.4 to 0.6 s. But the slowest receipt took 103, 100 and 91 s, and we have not traced why.

With `scripts/benchmark-cores`, one node of that build took 163, 155 and 155 thousand readings a second on 4 threads, and 520, 501 and 477 thousand on 16. That is 3.19, 3.24 and 3.07 times, where the target was 3 and the aim 3.6. From the first reading to the last it was 3.14, 2.94 and 2.92.

## What is left to the roofline

This is one profile of one node, with two million meters and no faults, at 41d3f17d. The floors are calculated, in the entries above.

| µs a reading | measured | floor |
|---|--:|--:|
| cryptography, with its copies | 21 | 12 |
| the rest of the verifying threads | 3.4 | 0.3 |
| links, the door, signing and the log | 7.0 | 1.3 |
| meters' datagrams | 6.3 | 1.0 |
| the round's thread | 2.0 | 0.2 |
| the relay's thread | 1.2 | 0.3 |
| stubs and lists | 1.3 | 0.3 |
| **all outside the cryptography** | **21** | **3.4** |

That is six times the floor, and the target was three. The floors were reckoned for a thread that has its core to itself, and these shared theirs.
The largest gap is in datagrams. A meter that waits in a backlog is sent four, and not one. A node that is given full groups, with no backlog at its peers, took 27 µs in all, and about 11 outside the cryptography.

## What the gains cost elsewhere

1bd5d95f and aecc7628 ran in turn on a quiet EPYC, with the seed 184104. Sends were spread over 10 s. All 24 runs passed the check.

| | CPU before, µs | after | p99 before, ms | after | cutoff to total before, ms | after | peak before, MiB | after |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 20,000 meters | 238, 200, 195 | 133, 133, 148 | 896, 874, 856 | 898, 899, 887 | 111, 119, 103 | 113, 103, 99 | 192, 189, 191 | 183, 181, 178 |
| 200,000, four gateways | 117, 126, 123 | 50, 51, 53 | 634, 667, 652 | 558, 555, 556 | 157, 175, 186 | 171, 134, 199 | 305, 315, 312 | 294, 297, 291 |
| a tenth hacked | 171, 193, 191 | 79, 69, 75 | 752, 795, 754 | 700, 684, 694 | 2,470, 2,669, 2,803 | 469, 497, 562 | 444, 446, 451 | 336, 333, 336 |
| three workers | 167, 205, 178 | 89, 90, 88 | 1,429, 5,476, 2,202 | 804, 813, 801 | 219, 234, 238 | 176, 185, 184 | 764, 1,067, 865 | 603, 603, 611 |

Two things got worse. At 20,000 meters the median wait rose from 614 ms to 704, which is more than the 5% allowed. And beside hacked meters 14,000 reports were sent again, where none had been.

## What went wrong

- We expected the cryptography to take 18 µs at full size. It took 30, and the aim had been reckoned on 18.
- The meter's new exchange passed all its tests, and then lost readings in three ways: [behind a deep queue](bugs/bug-deep-queue-after-outage.md), [on a lossy path](bugs/bug-few-copies-on-bad-path.md), and when it began 3 to 5 s before the cutoff. Each saving of datagrams had been some case's margin.
- One test of the direct route passes by its seeds: with other jitter, a meter in `loss_duplication_and_reordering_cost_only_time_even_with_two_operators_down` had no receipt when its run ended. We did not trace that. `on_such_a_path_every_report_reaches_three_living_operators_in_time` has since shown on 6,000 seeds that the reading itself is safe.
