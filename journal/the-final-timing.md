# Timing the final build

**A record** of 85757a8f. [Performance](../docs/performance.md) has the figures that users need.

**Problem.** The main job was to cost 0.7 of cc2582cd's CPU, and its slowest receipts 0.7 of the wait. Since [it was last timed](lean-verifier.md), relays [hold and defer](a-full-network.md) differently, and the crates have moved.

## Against cc2582cd

`scripts/benchmark --main-job`, and then the same with `--liars`, on 32 cores with only AVX2. The builds took turns, each with its own fleet, on seeds 110431 to 110433. All twelve records passed the check, and no on-time reading was lost.

| | must | cc2582cd | 85757a8f | ratio of medians |
|---|--:|--:|--:|--:|
| no faults: CPU for a reading, µs | 0.7 | 47, 42, 42 | 40, 42, 45 | **1.01** |
| receipts' p99, s | 0.7 | 24, 17, 16 | 19, 22, 25 | **1.31** |
| cutoff to totals, ms | | 227, 206, 234 | 222, 267, 259 | 1.14 |
| peak memory, MiB | | 1,411, 1,296, 1,289 | 1,566, 1,496, 1,518 | 1.17 |
| a meter's bytes | | 1,333, 1,209, 1,171 | 1,451, 1,366, 1,507 | 1.20 |
| polls, millions | | 5.0, 4.0, 3.8 | 2.6, 1.8, 2.5 | 0.61 |
| two liars: CPU for a reading, µs | 0.7 | 54, 54, 52 | 51, 52, 82 | **0.96** |
| receipts' p99, s | 0.7 | 30, 46, 22 | 28, 31, 65 | **1.03** |
| cutoff to totals, ms | | 287, 404, 354 | 312, 443, 6,174 | 1.25 |
| peak memory, MiB | 1.0 | 1,443, 1,441, 1,477 | 1,613, 1,531, 1,903 | **1.12** |
| a meter's bytes | | 1,494, 1,488, 1,423 | 1,922, 1,900, 4,106 | 1.29 |
| polls, millions | | 4.9, 5.4, 4.6 | 3.8, 3.7, 12.5 | 0.78 |
| polls and repeated copies for a reading | | 2.9, 3.1, 2.7 | 2.3, 2.2, 7.5 | 0.78 |

**Every must is missed, as it was before.** The host withheld 363 core-seconds during the new build's third pair, and at most 40 in the others. That probably explains its worst run, which also shows how little slack a full machine has.

The verifier alone takes 0.75 of what it did, and [a smaller overloaded committee](clues.md) took 0.80 to 0.95. We do not know where that gain goes at two million. Custody's tags and notes are new work, and about half of the clues are lost on full cores. Nobody has profiled this size on this processor, which is the next step.

The last row is about 2.2 beside liars, on top of the first copy. So the 1.66 datagrams that [custody once reached](waits-in-custody.md#figures) on a quicker machine do not hold on this one.

## Against the baseline

[The baseline](baseline.md), 66aae47, can carry 200,000 meters in a burst of 10 s, with a cutoff of 20 s. It uploads in batches, so `--batched` compares like with like. The builds took turns on the same kind of machine, with seeds 110441 to 110443. Each record passed its own version's check.

| | 66aae47 | 85757a8f, batched | ratio of medians | 85757a8f, relayed |
|---|--:|--:|--:|--:|
| CPU for a reading, µs | 287, 277, 273 | 47, 51, 43 | 0.17 | 46, 50, 46 |
| receipts' p99, s | 6.2, 5.3, 5.1 | 0.53, 0.52, 0.52 | 0.10 | 0.67, 0.68, 0.71 |
| cutoff to totals, ms | 372, 371, 336 | 139, 141, 134 | 0.37 | 134, 140, 141 |
| peak memory, MiB | 630, 630, 676 | 283, 285, 283 | 0.45 | 287, 285, 287 |
| a meter's bytes | 4,838 | 2,511 | 0.52 | 872 |

The baseline queues at this rate, so the gain in receipts is more than the gain in speed.
