# The baseline, and what was gained on it

**A record** of the first working version. [Performance](../docs/performance.md) has today's figures.

## The problem

A gain means something only against a fixed version that does the whole job. The tag `baseline` (`66aae47`) is that
version: real nodes, proofs, disks and agreement, with the cryptography done by library calls.

Its first run had 100,000 meters in 400 districts, 3 intervals, every behaviour and 1% hostile meters. It passed
`gridsum check`, with 297,163 of 301,200 reports saved, and took about 395 µs of CPU a reading and aggregator. The
machine's load was 200, so that run's times mean nothing.

## How it is measured

`scripts/benchmark` runs either binary, so both get the same workload and the same arithmetic on their records.

- **The unit has its own program**, `crates/core/crypto/examples/unit.rs`. The `costs` example times it on one thread, and
  nodes under load do not have the chip to themselves. It is taken before and after each run, and ranged from 46 to 55 µs.
- **Killed nodes are left out of the mean.** They do half the work, and would make a fault look like a saving.
- **The two versions take turns**, each run on a new seed. The second pair was the slowest for both, unit included, which
  running one version after the other would have charged to one of them.

## The comparison

`baseline` against `dd804d1` (plus a log line that names the engine), on an otherwise idle 32-core AMD EPYC virtual machine:
200,000 meters in a 10 s burst, three runs each, median / worst. Every run passed `gridsum check`.
[docs/performance.md](../docs/performance.md) has the other figures.

| | `baseline` | `dd804d1` | ratio of medians |
|---|---:|---:|---:|
| no faults: CPU, units | 5.40 / 5.67 | 3.40 / 3.53 | 0.63 |
| ack p99, s | 5.55 / 5.99 | 0.26 / 1.45 | 0.05 |
| cutoff to last total, s | 0.37 / 0.40 | 0.35 / 0.42 | within the noise |
| 1% hostile and two killed: CPU, units | 9.99 / 10.96 | 4.28 / 4.78 | 0.43 |
| ack p99, s | 16.2 / 16.6 | 1.52 / 3.27 | 0.09 |
| cutoff to last total, s | 0.95 / 1.22 | 0.91 / 0.94 | within the noise |

The twentyfold gain in acks is not a twentyfold gain in speed. The baseline's seven nodes need 12 s of the whole machine
for a burst of 10 s, so a queue builds; the new ones need 7 s, so none does. Hostile meters and two dead nodes together cost
1.85 times the clean run before, and 1.26 times now. These runs do not separate the two causes: five nodes also check more
of the proofs each than seven do.

## Wrong guesses and misses

- **The plan was to time AVX-512 IFMA, and force AVX2 for one run.** The machine turned out to have no IFMA, which showed
  because nodes now log their engine. So all of this is AVX2. The forced build, a fourth clean run, agreed: 3.25 units.
- **Without IFMA the whole node is far from the aim of 1.2 units**, and at 200,000 meters only just inside the limit of 3.5:
  the worst run was 3.53, and the one with a 60 s cutoff 3.52.
- **The cost a reading was expected to be level, and falls**: 4.71, 3.52 and 2.51 units at 50,000, 200,000 and 1,000,000
  meters. Smaller batches at lower rates are the likely reason; it was not profiled. A small benchmark therefore
  overstates what a large committee pays. The time from cutoff to totals did grow: 0.29, 0.39 and 0.52 s.
- **Making reports got no faster on this processor.** Setting up 200,000 meters took 30 to 36 s before and 34 to 45 s now,
  and a report took about 5 ms of a core in the run of two million.
