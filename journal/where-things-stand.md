# Where things stand

The code is that of `d47ba84`, but for one refactoring, after which 1,500 simulator seeds gave the same counts. [Promises](../docs/promises.md) has its results, and [performance](../docs/performance.md) its figures.
Most runs on separate machines are of `d95ffaf` or `054bbf5`, a few small fixes earlier.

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
| Six ways for keys to stay on disk, or be left readable. | [two cryptography reviews](cryptography-review.md) |
| On a full link [four readings in five were called late](full-links.md), and then fetching collapsed. | a throttled network |
| A starved node shut its door on uploads in its own queue, and was slow to get reports to disk. | [the campaign](fault-campaign.md#three-more-passes) |
| Two liars could [delay the totals by 10 s](serving-peers.md) by asking for reports. | two million meters |
| Liars could stop all totals while two committees were proposed, or keep a roster change out. | [the `filibuster` liar](amendments.md) |
| The page stayed on its last total after a handover to new addresses. | a review |
| Two honest nodes on a slow link could [refuse each other for ever](dialling.md), which beside two liars stopped all totals. | the campaign |
| On a full link, nodes [wasted up to two thirds of it](full-links.md#a-seventh-where-the-bytes-went) on each other, and [the slowest gave up first](full-links.md#an-eighth-the-slowest-node). | a throttled network |
| On very slow links, agreement [spent 40 s in failed views](agreement.md#how-soon-to-lengthen-the-timeouts). | a review |
| Four addresses could [keep all other strangers' uploads out](the-door.md#when-memory-runs-short). | reading the door |
| Nodes whose committee files differed called themselves ready. The lab struck late when starved, and recorded `late` for `conflict`. | [the campaign](fault-campaign.md#mended-afterwards) |
| Two liars beside a narrow link [missed the deadline](narrow-links.md), as honest peers sent the same lanes again and again. | two million meters |
| Two liars could delay the totals by half a minute, with [long lanes shown to all but one](long-lanes.md). Their seals could waste a link in other ways too. | a review, and the `shun` liar |
| Totals could be seen a moment before their list, and a change before most operators had it. | [rare failures of the tests](rare-failures.md) |
| A sender of unbatched reports that fell behind [was then refused too](sending.md#a-sender-that-falls-behind). | 14 million requests |

## Where the design changed

A report's id covers its signature; fails go in the lane; a forked lane is followed no further; acks are signed by the upload's groups
([lanes](lanes.md)). The door shuts at a lull and not at the cutoff ([overload](overload.md), [full links](full-links.md)).
Passes travel without their ids ([short lanes](short-lanes.md)), and a lane may grow only so fast ([long lanes](long-lanes.md)). There is one instance of the engine for each
interval ([agreement](agreement.md)). The curve arithmetic, prover and verifier are our own, held to the libraries by tests ([verifier](verifier.md)).

## Targets missed

Every "must" is met with two million meters on separate machines, whose processors had AVX-512 IFMA.

| target | wanted | got |
|---|---|---|
| CPU for a reading, without IFMA, at light load | 3.5 units | 4.1 at 50,000 meters; 2.8 at 200,000 and 2.3 at a million |
| the same with IFMA, seven nodes on one machine | 3.5 units | 3.15 to 4.03 at 50,000 meters, in four runs of this and earlier code; 1.75 at 200,000 |
| aim: cutoff to last total, the worst two liars | 3 s | 7.2 s under `shun`; 1.6 to 2.5 s under the others tried, and 4.1 s with four workers |
| aim: fifth ack in the 10 s burst, p99 | 10 s | 7.8 to 10.0 s, and up to 20 s with two faulty |
| aim: the same spread over 50 s | 0.5 s | 0.80 s; 0.34 s on other machines |
| aim: CPU with hostile meters | 1.1x | 1.11 to 1.16x, and 1.3x for the cryptography with a full 1% bad |
| aim: peak memory | 2 GiB | up to 2.5 GiB under `shun` and `phantom` |
| aim: bytes of a meter's upload | 600 | 701 |

## Not run

The machines for these could not be had.

- Two million meters spread over 1,000 machines. They did run as 320 gateways on four.
- Twenty million meters, which is a projection from [eight million on 28 machines](../docs/scaling.md#measured).

## Still open

- **Two liars beside a narrow link leave little of the deadline.** With two million meters in the last 5 s and one honest operator at 300 Mbit/s, [as little as 2.2 s](narrow-links.md).
- **A sender that is half a minute behind** can have [on-time readings called late](sending.md#a-sender-that-falls-behind), though it is still delivering.
- A link that carries less than 1% of the meters a second [makes on-time readings late](full-links.md#an-eighth-the-slowest-node), and one a little faster can miss the deadline.
- The door's rule has gained a clause for each failure. It now reads as three rules over one measure of the inflow, but its constants come from trials.
- A node that starts waits for its whole filesystem to sync, so the tests can fail [beside heavy writing](rare-failures.md#what-remains).
- **A reading that has no ack can be lost** if its meter has died and every honest node that it reached crashes before writing it. On a starved machine that
  window is seconds long, and three scenarios of the campaign [then fail](fault-campaign.md#three-more-passes). A fix helped two of them, and we do not know why not the third.
- **A wiped node beside two dead ones** can hold up an interval until one of those returns.
- After a power cut to all seven across the cutoff, totals take 25 to 27 s. It was 16 s before the door became more patient.
- A few readings inside a flood of forgeries from the same sender can be refused; a meter that retries gets through.
- Anonymous uploads are on by default. By the limits, some 250 addresses can fill the memory set aside for them. Meters cannot show a token to a gateway.
- Changes of roster and committee have run only on one machine, with 35,000 meters, and never across a partition. The simulator covers only the roster's.
- The image and the units were never run by Docker or systemd, and the dashboard never opened in Grafana. No physical meter was attached.
- Two stalling leaders cost 1.8 s of timeouts. Shorter ones would gain perhaps 0.6 s, and fail more views on slow links; not tried.
- There has been no outside audit, and our own curve arithmetic and verifier need one.
