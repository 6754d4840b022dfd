# Who checks each proof

**Current,** but only for signatures: with [the short report](short-report.md), every operator checks the proof. Signatures, which it says are always checked, are now skipped as proofs are, since [tickets](tickets.md) keep junk out. [Lines](group-verdicts.md) have replaced its strides.

## The problem

A range proof costs four times the rest of a report's checks. Three passes include an honest one, so only three of seven
operators need check it. The question is how the other four know when to stop waiting.

## Options

All share the line: for each meter the operators stand in an order, and the first three check at once.

| the others step in | proofs checked by a node, of all reports (43% is ideal) | where |
|---|---|---|
| at once | 100% | by construction |
| 250 ms a place after the report *arrived*, when they have nothing else to do (`66aae47`) | 70 to 86% | 100,000 meters, one overloaded machine |
| 250 ms a place after their *own* duty of that moment was done, plus a quarter of how long that took, also for each place (`4a7ab29`) | 46 and 47% on average | 2 million, 10 s burst, separate machines |
| **the same, with an eighth, once, and at most 1 s** | **43.0%** spread over 50 s; 45% in the burst | 2 million, separate machines |

The first row after "at once" was our first guess, and the baseline's. In a backlog everything has waited seconds, so patience
had always run out, and any node that got slightly ahead repeated the proofs that its peers were about to finish.

The second fixed that and made the tail worse. Its slack grew with the place in line, up to 9 s. One slow machine then
held up the reports whose line it was in, the slowest 1% of acks took 12.9 s, and 34 reports that had reached only that
machine were still unjudged at the seal. (They were not owed, having reached fewer than three.) With the slack added once,
the slowest 1% took 9.2 s.

## What we did not expect

The rule balances load for free. On machines of unequal speed, the slowest checked 24% of the proofs and the fastest 62%,
with no operator ever deciding that another was slow or dead.

Signatures could be skipped in the same way. They are not: checking every one at the door means that everything behind the
door is signed, which bounds it at two reports a meter, and it costs 0.11 units.

Since [tickets](tickets.md) took over that job, signatures are skipped along with proofs.

## Counting again, beside faults

Three passes must rest on a proof each. So the least that safety allows is 3/7 of the proofs at each node (0.43), or 3/5 with two operators
away (0.60). Signatures go with proofs, and every node takes and checks every share. In bursts of two million on separate machines, with faults, the logs
of the nodes that stayed up showed 0.42 to 0.97. There were two causes.

The runs below are on one machine, which other work kept at a load of 35 to 290. Counts of proofs held steady under that, and times did not.

### One line for all meters

Every line went round the committee in the same direction. The three operators behind two absent ones got all their work, and the
other two got none. In a backlog those two ran out of work, stepped in on the oldest reports, and did them at the same moment as the three.

A line now also has a stride, from 1 to 6, which changes every 128 meters. Patience for each turn counts from when the node has done its own turn
before, and not only its duty. That is a fair guess at its peers, now that all have about as much to do.

| proofs checked by each of five nodes, with operators 4 and 5 killed | before | after |
|---|---|---|
| 2,000 readings a second | 0.43, 0.43, 0.71, 0.71, 0.71 | 0.57, 0.58, 0.62, 0.62, 0.63 |
| 100,000 readings in 2 s, two judging threads each | 0.44, 0.49, 0.60, 0.64, 0.97 | 0.57, 0.59, 0.62, 0.62, 0.63 |

With two liars (`censor`) in that burst, the busiest honest node went from 0.74 to 0.65.

| not built | why |
|---|---|
| any of the 5,040 orders | It would be exactly even, where strides give 0.57 to 0.62. But reports are stored by their line so that a chunk is read back once, and a tick has enough reports for only a few dozen lines. |
| leave silent peers out of the line | A liar is not silent, and operators would disagree on the line. |

### Passes that are late, and not missing

When links are full or disks are slow, everyone's passes are late. A node saw only that its own duty was done and that the passes had not come, so it stepped in, just
when there was least to spare. Its pass was then as late as the others.

A node can tell this case from its peers' statuses, which say how much of *its* lane they have. It now also waits until three of them have the passes
of its own turn before, for 4 s at most. Two liars cannot lengthen that wait. By claiming too much they can shorten it to that for the promptest honest peer.

| 2,000 readings a second, every link delayed by 0.4 s at each end | proofs | receipt, p99 |
|---|--:|--:|
| without that wait | 0.55 to 0.58 | 2.4 s |
| with it | 0.43 | 2.6 s |

Comparing the lengths of lanes would also show a peer that is merely slow. It was not built: stepping in for a slow peer is useful, and hacked meters
can make honest lanes differ for good, with shares that fit only two operators.

### Small jobs

A job started once its first report had waited 20 ms. At 2,000 readings a second that is 17 proofs. The arithmetic is not the worst of it, as we had guessed it
would be: each job leads to a batch in the lane, which is signed once, and verified and synced at every peer. Jobs that are not full are now spaced out until the cutoff, and one job takes from every turn that has come.

The three settings ran side by side, with relayed meters at 2,000 readings a second, and ticks of 100 ms.

| spacing | a node's CPU a reading, three runs | receipt, median | p99 | p99 with two killed, direct |
|---|---|--:|--:|--:|
| 20 ms | 130, 124, 133 µs | 0.4 s | 0.6 s | 1.2 s |
| **200 ms** | **116, 116, 120 µs** | **0.6 s** | **0.9 s** | **1.5 s** |
| 400 ms, with 500 ms of patience | 114, 114, 116 µs | 1.0 s | 1.5 s | 2.6 s |

In a profile at that rate, verifying was then 23% of a node. Most of the rest is waking threads, and the signatures on verdicts and batches.
