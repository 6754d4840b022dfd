# Workers: a committee for each slice, and one opening

**Current.**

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

[Another entry](five-million.md#the-runs) has later runs. With eight million meters on 28 machines, four workers cost 46 µs a reading where one cost 50, and
the totals came 0.79 s after the cutoff where one worker took 0.62 s. The difference is about two trips inside the operator, whose workers were as far apart as strangers.
One decision for all workers would have made five such trips. With two operators killed the totals took 1.4 s, against 1.2 s for one worker, so a faulty first leader in
some slice costs little.

An earlier, smaller trial on one machine (`6574ae2`, 75,000 meters for each worker, three alternate runs) gave 193 µs with one worker and 195 with four.

We had projected five million meters as the limit of one machine. That was too low: with four workers sharing one machine, eight million met the deadline with 53 s to spare.
