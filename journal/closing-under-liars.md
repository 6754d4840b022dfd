# Closing under liars

**Partly replaced.** A leader that was caught is still refused. Lanes are now pulled from any peer, by [one scheduler](one-scheduler.md), and [the timeouts](timeouts.md) are new.

**Problem.** With two million meters to a worker and two `all` liars, the last total came 3.2, 4.1 and 5.7 s after the cutoff. The aim is 3 s.
`stall` alone costs 2.4 s. We took a quarter of a second off each leader that has been caught. [Three later runs](#with-two-million-meters) met the aim, narrowly.

## Where the time goes

From the logs of the 3.2 s run, on separate machines, beside those of `stall`. Milliseconds after the cutoff, at the last honest node:

| | `stall` | `all` |
|---|--:|--:|
| sealed | 483 | 493 |
| has all that five seals reach, and starts the engine | 524 | 1,119 |
| two liars have had their views | 2,115 | 2,812 |
| decided | 2,279 | 3,068 |
| signed by five | 2,429 | 3,247 |

**Two views, 0.8 s each.** A liar sends its vote, which stops the 500 ms timer, and then nothing that can be approved. The view lasts until
the 750 ms timer, and the votes to end it take one more hop.

**A late start, 0.6 s.** A view ends only when all five honest nodes say so, so the last to start sets the pace. The five started at 595, 901, 926,
1,119 and 1,115 ms, and had traced 14, 80, 113, 84 and 191 batches. The likely cause is that they had followed a liar's lane to different lengths. A lane is
pulled only from its author, so the difference is made up after the seals, 16,384 entries to a round trip, and it may be 262,144. This is an inference:
with 300,000 meters on a quiet machine the engine started by 477 ms in six runs of six.

**Opening is not slow.** In the 4.1 s run, with four workers, 1.7 s passed between `Opening` and `Signing`, and we suspected wrong sums or a recount.
But the lead worker is `Opening` while it waits for its other slices, and each slice has its own order of leaders. With 40,000 meters and
four workers, one lead was `Opening` at 1,156 ms, its slowest slice was done at 2,013, and it signed at 2,086. With one worker and two million meters
the step takes 0.1 s. So **more workers mean the worst of more draws.** Why a slice took 3.9 s we do not know, having no log of it. A late start
can also cost an honest leader its view, which would fit.

## Options

| option | verdict |
|---|---|
| Shorter timers | not built: at 300 ms each way an honest view already needs 600 ms of the 750 |
| Give a caught leader's turn to another | not built: it would save the whole view, but Simplex requires that all nodes elect alike, and liars choose when each learns of a fork |
| Ignore a caught operator's votes, so that Simplex skips it as absent | not built: that does nothing for the first view, and a node that forked because it lost its disk may be needed for a quorum |
| Refuse a proposal that is invalid, or did not come before its vote | not built: a liar need only send one that it never supplies the batches for, and a lost message would cost an honest leader its view |
| Trace forked lanes before the seals | not built: under `equivocate` and `phantom`, with two million meters, the engine started by 454 ms anyway |
| Pull a lagging lane from any peer | not built: it is the likely cure for the late start, but it adds repeated pulls, which were the waste on [full links](full-links.md) |
| **Refuse, unseen, the proposal of a leader whose lane is frozen** | chosen |

A lane is frozen only on its author's own signatures: a fork, or two passes or two fails for one meter. So nothing changes unless someone has cheated or lost a disk.
A refusal is a vote to end the view, which is always safe. It goes for good proposals too, or the liar could show one to a single node, whose vote
the others would have to wait for.

## Result

One quiet 32-core machine, every node's links 12 ms slower, the liars leading the first two views. Old and new ran alternately, three times each, and every
run passed `gridsum-lab check`. `all` changes strategy by the clock, so it was played with six cutoffs, from 22 to 32 s. All but the last row ran side by side.

| milliseconds, at the last honest node | before | after |
|---|--:|--:|
| `all`: the view of a leader convicted before the cutoff | 519, 754, 767, 768, 772 | **516 to 526**, nine views |
| `phantom`, 20,000 meters: engine's start to decision | 1,009, 1,003, 853 | **616, 537, 396** |
| `equivocate`, the same | 672, 113, 178 | 144, 260, 230 |
| `stall`, 20,000 meters: cutoff to total | 2,158, 2,082, 2,079 | 2,071, 2,074, 2,061 |
| `all`, 50,000 meters: cutoff to total, median and range of 18 | 2,112; 1,624 to 3,776 | 1,900; 1,588 to 3,283 |
| `all`, 300,000 meters: cutoff to total | 1,934, 2,185, 2,194 | 1,614, 2,197, 1,980 |

The gain in a caught leader's view is clear. **In the totals under `all` it is within the spread**: someone was convicted before the cutoff in only 4 of the 21 old runs, and 8 of the new.
The worst run on each side had the earliest cutoff and a late start, perhaps because the other runs still kept the machine busy.

A caught leader that says nothing still costs 500 ms, and liars that take care not to be caught cost what they did.

## With two million meters

On separate machines, at `6c1604e`, `all` took 2.9, 2.8 and 2.3 s. The old code was not run beside it, so this does not measure the change. The late start is
still there: in the first run the five started the engine at 524, 565, 614, 954 and 1,087 ms, and the last two had traced 83 and 80 batches where the others had 10 to 41.
