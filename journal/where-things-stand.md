# Where things stand

The code is that of `93c2aa3`. [Promises](../docs/promises.md) has its results, and [performance](../docs/performance.md) its figures.
On it, the 65 runs of the fault campaign and 100,000 seeds of [the simulator](../docs/simulator.md#results) pass.

## What was found and fixed

No test or review found a wrong total or a leaked reading. These could lose a reading or a total, or stop the committee.

| what | found by |
|---|---|
| A pass could reach the disk before its report, and leave a lane unsettled for ever. | reading the writer again |
| After a restart, an operator never took over the proofs of two that were down. | reading the agenda again |
| Overload, or a gateway's earlier forgeries, had on-time readings turned away: [three times over](overload.md), then [once more](second-review.md). | two million meters; the attackers; a review |
| Unbatched uploads [collapsed a node](overload.md). | 14 million requests |
| Liars could [stall a close](liars.md) for minutes, in two ways, and choose the reason for a rejection. | the attackers |
| An on-time reading dropped, totals lost in a blackout, a live ledger pruned, timeouts that leapt, a meter left waiting, too few reports served. | [the simulator](simulator.md) |
| A full disk was [taken for damage](disks.md), and the ledger cut. | reading the store |
| A wholly new committee that started late stalled for good. | [a review](second-review.md) |
| Three ways for old keys to stay on disk. | [the cryptography review](cryptography-review.md) |

## Where the design changed

A report's id covers its signature; fails go in the lane; a forked lane is followed no further; acks are signed by the upload's groups
([lanes](lanes.md)). The door shuts at a lull and not at the cutoff ([overload](overload.md)). There is one instance of the engine for each
interval ([agreement](agreement.md)). The curve arithmetic, prover and verifier are our own, held to the libraries by tests ([verifier](verifier.md)).

## Targets missed

| target | wanted | got |
|---|---|---|
| **must:** cutoff to last total, the worst two liars | 10 s | 11.0 s with `probe`, before a fix that has not been measured at that size |
| **must:** CPU for a reading, without AVX-512 IFMA, at light load | 3.5 units | 4.7 at 50,000 meters, 3.5 at 200,000; 2.5 at a million |
| aim: the same time, with the next worst liars | 3 s | 3.3 s with `all` |
| aim: fifth ack in the 10 s burst, p99 | 10 s | 10.8 s |
| aim: CPU with hostile meters | 1.1x | 1.12x, and 1.2x for the cryptography with a full 1% bad |
| aim: peak memory | 2 GiB | 2.1 GiB on one node of seven |
| aim: bytes of a meter's upload | 600 | 701 |
| aim: bytes sent to peers, a reading | 40 | 218 |

## Not run

The machines for these could not be had.

- Two million meters spread over 1,000 machines.
- Eight million on 4 workers, and twenty million on 10. [Scaling](../docs/scaling.md) has a small run on one machine, and a projection.
- The runs on separate machines again, on the final code. The last was at `e515c1d`. The burst in the last five seconds was run
  before two later changes to the door.

## Still open

- **`probe` at two million meters, with everyone sending in the last five seconds.** The door stays open for at most 20 s, so a backlog like
  the one seen might turn on-time readings late. It passes at 200,000. This is the first thing to run.
- A few readings inside a flood of forgeries from the same sender can be refused; a meter that retries gets through.
- Changes of roster and committee have not been tried with liars or at scale, and the simulator covers only the roster's.
- Anonymous uploads are on by default, and a dozen addresses can take all connections. Meters cannot show a token to a gateway.
- The Docker files were never built, and the dashboard never opened in Grafana. No physical meter was attached.
- No test searches logs and metrics for keys or readings.
- Two stalling leaders cost 1.6 s of timeouts. Shorter ones would gain perhaps 0.6 s, and fail more views on slow links; not tried.
- There has been no outside audit, and the project now has 1,600 lines of curve arithmetic that need one.
