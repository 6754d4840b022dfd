# A receipt that fits a short report

**Current.**

**Problem.** No answer may be longer than its request. [The short report](short-report.md) has 342 bytes, and a receipt with five whole signatures had 578.

| option | request and receipt, bytes, calculated | verdict |
|---|--:|---|
| Pad the request. | 604 + 578 | It gives up most of the short report's gain. |
| Half-aggregate the signatures, give peers 4-byte tickets, and halve the groups. | 380 + 326 | Chosen. Operators sign as before, though twice as often. |

Measured once each, with 20,000 relayed meters and seven nodes on loopback, no faults, IPv4's and UDP's headers included:

| bytes for a meter | out | in | both |
|---|--:|--:|--:|
| 1bd5d95f | 807 | 612 | 1,419 |
| format 4 | 431 | 381 | 812 |

That meets the 850 that we needed, and misses the 750 that we aimed for. In the meter's own test, envelopes and short receipts alone took 1,417 bytes to 1,163, and the short report with its smaller groups then gave 793.

## Verifying on a meter

| on an emulated Cortex-M4, built for size | instructions, millions | heap, calculated |
|---|--:|--:|
| five signatures apart | 10.80 | |
| joined, by our own sum with windows of four bits: chosen | 6.84 | 9 KB |
| the same with the library's doubling, which takes one more dependency | 6.42 | 9 KB |
| joined, by the library's sum, as the prototype measured it | 5.7 | over 30 KB, where a meter lends 16 and its handovers' room |

## What the design had missed

- **Relay polls carry short tickets too,** so that only one kind travels between operators.
- **A worker with no round checks tickets as well.** It counts wrong tries apart, so a peer has two in such an interval, and more after a restart.
- **A rejection may not fit.** A relay sends the verdicts that do. Our first version sent whichever came first, and a test showed one relay after another sending the same ones. A part now waits for the relay's own verdict.
  A gateway has the meter poll, which can put a slow rejection off until its next poll, 30 s at most.

## One door, and the relay in the core

Six places made arrivals, and now `door.rs` does. The relay became a state machine whose frames leave it unsigned, so that signing can move to other threads.
The simulator's fingerprints were the same before and after for all 200 seeds that we compared, 125 of them from the relay's range. We did not benchmark it.
