# Workers: a committee for each slice, and one opening

## The problem

A node judges about 120,000 reports a second on 8 cores, so 20 million would take nearly three minutes. Meters must be split over
machines, by number and not by district, and a slice's sum for a small district must never be opened.

## Options

Only the last was built. The figures for the others are counted from the formats, for 10 workers and 400 districts.

| | independent committees, each publishing | all workers under one decision | **a decision for each slice, one opening** |
|---|---|---|---|
| privacy | opens each slice's sum: a district of 200 has 20 meters in each | kept | kept |
| decisions an interval | 10 | 1 | 10, side by side |
| votes that one machine handles | as with one worker | as with one worker | as with one worker |
| a proposal | 2 kB | 15 kB | 2 kB |
| trips inside an operator, on the way to the totals | 0 | 5: seals in, proposal out, approvals in, decision out, tallies in | 1: tallies in |
| a dead worker costs its operator | that slice | its seal and its vote, in all slices | that slice, and its signature |
| new code | none | a coordinator, with its own recovery | one message |

The first is the simplest, and breaks P5: either it opens sums over a handful of homes, or it refuses every district under 500.

The second is the obvious one. It has one real advantage: the pair of faulty operators can lead first in only one vote. In the third,
each slice orders its leaders by its own link keys, so with ten slices it is likely that *some* slice starts with a faulty leader, and
the totals wait for the slowest. That costs the 0.5 s of a dead leader more often, but the worst case is the same.

We chose the third because a round is then the same code with one worker or sixty, and the simulator's results for one carry over.
Every operator must run the same number of workers, which we accept.

## Measured

**Not on separate machines yet.** The run that matters, 8 million meters on 4 workers for each operator, needs 39 machines, which
could not be had. What was measured is one 32-core machine (AVX2 engine, `6574ae2`), with 75,000 meters for each worker, timed
alternately three times on new data. Every run passed `gridsum check`.

| median / worst | 1 worker, 75,000 meters | 4 workers, 300,000 meters |
|---|--:|--:|
| CPU for a reading, over all of an operator's workers | 193 / 196 µs | 195 / 200 µs |
| cutoff to last total | 0.31 / 0.32 s | 0.43 / 0.52 s |
| bytes that an operator sends, a reading | 236 | 240 |
| memory, for each worker | 215 MB | 222 MB |

So splitting costs 1.01 times the CPU at this size. Acks were slow with four workers (7 s, against 0.2), as 28 processes then
need more than the 32 cores. The [fault campaign](../docs/promises.md#the-campaign) and the simulator both pass with 1 and with 3 workers.
