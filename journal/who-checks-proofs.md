# Who checks each proof

**Current.** Against its last paragraph, signatures are now skipped in the same way, since [tickets](tickets.md) keep junk out.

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
