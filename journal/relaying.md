# Relaying: one datagram, and the operators do the rest

**Current,** but for the meter's turns, which [probes have replaced](thin-links.md).

**Problem.** Two million meters that send at the boundary choked the links. In the *sharp burst*, 90% send in the first 9 s and half of those in 2 s. On version 0.2 each meter
then sent 23 to 40 datagrams where seven would do. In one run from 400 machines, with a liar and one node down at a time, the totals came 143 s after the close. We call that scenario *the failed run*.

## Why it failed

`scripts/load burst` gives each node a limited link of its own on one machine. We played the failed run on version 0.2 with 100,000 meters, on links of a twentieth of the size: 40 Mbit/s and 5,000 packets a second.

| at node 1, a second | 0 to 8 s | 8 to 56 s | after the cutoff, 72 to 80 s |
|---|--:|--:|--:|
| datagrams that got in | 4,985 | about 5,000 | 1,517 |
| packets that the link dropped | 13,700 | 13,000 to 20,000 | 0 |
| bytes for each datagram | 685 | 450, falling to 300 | |
| segments of peers' streams that got in | 14 | 4 to 8 | 2,165 |

Not one report was certified at the cutoff. The totals came 29 s after it, and each meter sent 99 datagrams. So no machine's tunnel is needed to explain the failure.

We had expected resent reports to fill the link. The sizes say otherwise: it was **polls**. A meter with five notices stopped resending, and went on to poll all seven operators every four to six seconds.
That alone is four times what the link carries. A stream backs off and a meter did not, so no lane got through, no verdict came, and the polls went on. Only the cutoff ended it, because
meters then polled one operator at a time.

## Two designs

**A. Seven datagrams that behave.** Timeouts double up to half of the time left, where they had stopped at 6 s. Once five operators have the report, one is polled at a time, up to 8 s apart. Answers are paced to the link.

We did not cut the two answers of a slow exchange to one. The first is the notice, and it is what stops the resends.

**B. One datagram to a relay,** as [the protocol](../docs/protocol.md#relaying) describes it.

| one run each | | version 0.2 | A | B |
|---|---|--:|--:|--:|
| the failed run, 100,000 meters, links limited in packets | datagrams a meter | 99 | 24 | 4.3 |
| | wait for a receipt, p99 | 127 s | 90 s | 55 s |
| | cutoff to last total | 28.8 s | 4.6 s | 1.0 s |
| | dying meters' readings lost | 71 | 52 | 0 |
| no faults, 200,000 meters, 80 Mbit/s | datagrams a meter | | 12.5 | 1.5 |
| | wait for a receipt, p99 | | 21.1 s | 21.6 s |
| | bytes on a meter's wire | | 10,948 | 2,144 |
| | dying meters' readings lost | | 121 | 0 |
| no faults, two million meters, separate machines | datagrams a meter | | 21.9 | 1.05 |
| | wait for a receipt, p99 | | 80.1 s | 14.1 s |
| | bytes on a meter's wire | | 17,042 | 1,527 |
| | dying meters' readings lost | | 207 | 0 |

The first two sets are from one busy machine, with packets of 1,500 bytes. The first is from before the two changes below that cut B's wait. At a twentieth of the size, lanes and statuses take a large part of the packets, so its waits are too long for every design.

B won, and A stays as its last resort. A cannot win in a burst: a dying meter sends once, and on a link that datagrams overflow, that once is lost.

## What we changed in B

**No proof of delivery.** The design had the relay pass on a notice from each operator, after which the meter would try no other route, however slow the receipt. But a liar can deliver the report, prove it,
and never bring the receipt. The meter must then ask elsewhere in any case, and a poll is nearly as long as a report, since it is padded to the size of the receipt. The proof would have saved nothing.

So a meter just goes on to the next relay at a steady pace, and a relay that already has the report forwards only the question. That also gives a stronger promise, since five operators have the report from
the meter itself before the cutoff. With only three relays and then all seven, a partition would have brought the whole fleet's last resort at once.

**A ticket for the relay itself.** With only the parcel's tickets, a lying relay could have handed each of its parcels to the five honest ones, and each would have forwarded it to six.

**No resending on request.** We began with a peer answering "missing", and the relay then sending the report. Fetching already does that.

## Two wrong guesses, at two million meters

The first build met the deadline, but receipts were slow, and slow receipts brought second tries.

1. **Groups fell apart.** One signature was to cover 32 meters. But reports are verified in an order that depends on the meter's slot, so a group's verdicts came in pieces, each with a signature.
   Meters that are alike in that now share groups. In the same step the first two turns grew from a fifth of the time to a quarter.
2. **A relay's lane ran ahead of its forwards.** On a link of half the size, a node had admitted 1.2 million reports and certified 0.2 million. We suspected unfair streams. In fact each relay passed its own 286,000 reports at once,
   half a minute before its peers had them. A lane is followed in order, and only while few of its reports are lacking, so every lane stuck near its start. A relay now verifies a report only once a peer has passed it.

| wait for a receipt: median, p99; datagrams a meter | first build | after 1 | after 2 |
|---|--:|--:|--:|
| no faults | 15.2, 20.4 s; 1.93 | 10.6, 14.1 s; 1.05 | |
| links of 800 Mbit/s | | 15.1, 20.2 s; 1.75 | 9.4, 16.0 s; 1.14 |
| links of 400 Mbit/s | | 48.5, 59.2 s; 5.42 | 25.6, 44.9 s; 2.89 |
| the failed run | 17.6, 26.3 s; 2.33 | | 7.4, 19.0 s; 1.41 |
| two liars (`all`) | 29.9, 50.6 s; 3.52 | 13.0, 28.2 s; 1.60 | 19.7, 43.7 s; 2.33 |

With two liars every honest node is needed, so the slowest machine sets the pace. In the last of those runs it was given 13 to 16 s of processor time in every 4 s, where it had had 22 in the run before. We did not separate that from the change.

## Recovery

After a partition of three minutes, the first total came 20.7 s after the healing, and meters had sent 17 datagrams each. There were three causes.

| cause | change |
|---|---|
| A relay held a million requests at most, and dropped new ones. Their meters heard nothing, and went to the last resort. | It gives up the oldest. |
| A peer that came back was sent half a minute of the whole fleet's questions, while it had lanes to catch up with. | After the cutoff, questions older than 5 s are not sent. |
| A round went 10 s after its totals, and lists answer far more slowly. Seen on a narrow link: a relayed question needs five operators to find the time, so nearly all failed. | A round stays while crowds ask. Without a round, an operator gives only its own verdict. |

It then took 17.3 s, and 10.5 datagrams. The rest is the slowest node following four lanes of two million entries.

## What is not good yet

**Receipts are slower from 400 machines than from 24.** The failed run, played again from 400, now has its totals 2.6 s after the cutoff and loses nothing. But the p99 of receipts is 44.9 s, against 18.8 s from 24 machines,
and without faults it is 25.9 s. Nodes used two fifths more CPU. [Performance](earlier-performance.md#from-400-machines) has the figures. The cause was not found. A profile of a node under many senders is the next step.

**Narrow links are used at about half of their rate,** where 70% was wanted. With 200,000 meters, the reports are 150 MB for each node.

| link, of what the sizing table asks | all reports certified by | useful part of the link | cutoff to last total | datagrams a meter |
|---|--:|--:|--:|--:|
| a half | 62 s | 48% | 2.5 s | 4.9 |
| a quarter | 109 s | 55% | 49.3 s | 10.8 |

The deadline held, and every living meter was saved. The rest of the link goes on later tries, which carry the whole report to an operator that has it or soon will. A short poll first, with the report only
if it is missing, should save a quarter of the bytes by our estimate. It is not built.

**On a link of under a fifth of the size, the deadline can be missed.** Relays admit seven times what one link carries, and all that is admitted must be spread before the totals. This is reasoned, and was not run.

**One run at full size and a quarter of the link was not finished.** Its totals came 36.5 s after the cutoff. One of the 24 machines that played meters had not ended when we stopped it, 73 s later, so there is no record and we do not know why.
