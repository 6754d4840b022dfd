# One signature for a group

**Current.**

**Problem.** At 8f8c1c2c an operator took about 54 µs for a reading, and a profile put some 10 of them in Ed25519, nearly all for verdicts. One thread signed for all seven relays, and polled every open forward 50 times a second.
In a backlog half of all receipts came late, so meters sent their reports again, which lengthened it.

All figures are from four cores of a shared and busy EPYC with IFMA. Runs of one build differ by up to a third. Nothing here was run at full size, or on a processor that has only AVX2.

**The floor,** calculated for a reading: a sixteenth of a signature, 0.55 µs; 4/112 of a check, 0.12 or with AVX2 0.33; and a seventh of a datagram each way, about 1.0 on loopback. That is 1.7 to 1.9 µs.

## Who checks a signature

A group is signed once only if all of it is certified at once, so its meters need the same checkers. Meters with the same order of checkers form a *line*.

| lines | signatures for the busiest of five, beside two absent | verdict |
|--:|--:|---|
| 42, as before | 0.619 | Relays grouped by seven, so a group fell into six parts. To group by all 42 would take twice the rate of 21. |
| 7 | 0.714 | The fullest groups, but the least even. An even share is 0.6. |
| 7, and twelve orders for those who step in | 0.619 | Groups fall apart just when operators are absent. |
| 14 | 0.643 | |
| 21, with three neighbours first | 0.667 | |
| 21, with the first three from the Fano plane | 0.619 | Chosen. |

A random search found the patterns. For four operators the share falls from 0.75 to 0.667, and for ten from 0.65 to 0.6.
The queue now also [takes the oldest first](bugs/bug-early-reports-wait-longest.md). A member that is never answered held up its group for a fifth of the time already waited, and now for half a second at most.

Counted in one burst each, an operator made 1.04 signatures for a group without faults, and 1.29 beside two dead nodes.

## Signing and checking

| µs for one, three runs | | verdict |
|---|--:|---|
| sign with ed25519-dalek | 17 to 24 | |
| sign with AWS-LC | 8 to 10 | Chosen. It gives the same bytes, and a node has it for TLS. |
| sign in our own lanes | not built | It needs the 64 additions of a check, and must read its tables in constant time. So it could gain 0.3 µs a reading with IFMA, and nothing with AVX2. That is too little for new code that holds the operator's key. |
| check without tables | 45 to 52 | |
| check with tables, as before | 23 to 24 | |
| check with tables, a signature in each lane, and one inversion for all | 3.4 | Chosen. The curve's part is 1.8 with IFMA, 7.6 to 9.4 with AVX2, and 15 to 21 with neither. |
| check a random combination | not built | It accepts signatures that the strict rules refuse, and a meter holds a rejection to those. |

A relay checks a signature only once those that it has heard would make a receipt. That is four for a group, where it was six for each part. The price is that a forged verdict which nobody needed is not counted.

## Threads and limits

- Each relay's forwards are answered by a task of its own, which the writer wakes. Nothing polls, and a forward needs no channel.
- We kept one thread for the relay's books. One for each socket would halve the groups at low rates, where they cost most. It hands checks beyond 256 in a period to other threads.
- A forward grows with its window, to 64 groups. The limit of 16 in a period then allows 5.7 million readings a second, and not 650,000 (calculated).
- Each socket has a thread that sends. Their limit on datagrams rises to the most that have arrived in a second, so it needs no setting.
- In a backlog, the thread that reads a repeated request answers it. The round never hears of it.

## What each step gained

Seven nodes and 150,000 meters, who send within 6 s. The cutoff of 20 s makes their turns short. Every run passed `gridsum-lab check`.

| build | µs a reading, at node 1 | p99 of receipts, s | resends, thousands |
|---|--:|--:|--:|
| 8f8c1c2c | 48, 55 | 16.0, 15.8 | 481, 438 |
| lines and the oldest first, with the table in columns; in turn with the above | 55, 39 | 13.4, 8.5 | 375, 126 |
| AWS-LC, four checks and no polling, with reports packed at the door and a cheaper fleet | 38, 37, 32 | 6.6, 6.7, 4.5 | 79, 84, 15 |
| checks in lanes, with the new links | 34 | 5.7 | 65 |

Other work landed between these builds, so only the profiles show a step by itself. Ed25519 for verdicts fell from about 10 µs a reading to 2.9 in the third row. Checks were 1.9 of that, and in lanes each takes a seventh of the time.

Against stand-ins, with a million readings, a node spent 0.64 µs on the relay's thread, 0.6 on signing, 0.78 on reading datagrams and 0.90 on sending. That is 2.9, or 1.7 times the floor.

| elsewhere, with all the work of that day | 8f8c1c2c | after |
|---|--:|--:|
| 2,000 readings a second: µs a reading; p99 | 98; 0.87 s | 97; 0.87 s |
| 30,000 meters, a tenth of them hacked | 99; 2.3 s | 90; 1.0 s |
| 30,000 through gateways, three times | 59, 60, 57; 1.1, 1.9, 1.5 s | 67, 54, 53; 1.2, 1.4, 0.9 s |
| 150,000 through gateways, twice | 37, 36; 11.3, 13.9 s | 27, 27; 5.6, 6.9 s |

## What is left

- A relay keeps a group's reports until every peer has confirmed them, or the cutoff. A dead or silent peer thus costs each node 60 to 90 bytes a meter (calculated).
  To drop them once they are certified would come too late for the peak, and a slow honest peer would have to fetch them.
- A meter that waits over 0.9 s is sent a notice too, which doubles the cost of sending.
- A liar that answers first, with a signature for each member, still makes a relay check all sixteen. Its budget bounds that.
- We did not measure 16 cores against 4.
