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

Eight million meters on 4 workers for each operator, all sending within 10 s, with a cutoff of 60 s. **The 28 machines that this calls for could not be
had, so each operator's four workers shared one 8-core machine,** 30 to 80 ms from the others. That is a quarter of the cores and of the bandwidth, which
is why acks were slow. It also means that the links inside an operator were loopback. Each figure is one run, and every run passed `gridsum check`.
They are from `d605101`, but for one worker with two killed (`e07d672`). The one-worker runs with no faults had a shorter cutoff; their time after it is added to 60 s.

| | 1 worker, 2 million meters | 4 workers, 8 million meters |
|---|--:|--:|
| CPU for a reading, over all of an operator's workers | 43 and 45 µs | 47 µs: **1.06 times** |
| ... with two operators killed at the peak | 44 µs | 51 µs: 1.15 times |
| close to last total | 60.7 s | 62.6 s |
| ... with two operators killed at the peak | 61.2 s | **66.5 s**, of 120 allowed |
| send to fifth ack, p99 | 8 and 12 s | 51 s; 56 s with two killed |
| bytes that an operator sends, a reading | 35 | 39 |
| memory, for each worker | 1.3 to 1.4 GiB | 1.6 to 2.0 GiB |

An earlier, smaller trial on one machine (`6574ae2`, 75,000 meters for each worker, three alternate runs) gave 193 µs with one worker and 195 with four.

We had projected five million meters as the limit of one machine. That was too low: eight million met the deadline with 53 s to spare.
