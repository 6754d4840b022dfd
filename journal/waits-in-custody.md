# Why custody made the slowest receipts slower

**Current.**

**Problem.** With [custody](custody.md), two million meters in a sharp burst beside two liars sent 2.6 datagrams a reading, where 1.9 are allowed. And the slowest 1% of receipts took 42 s, where they had taken 27.

**How we knew.** A patch made the lab's fleet print every datagram of one meter in 23, with the tags' contents. 150,000 meters on two cores gave nearly the large run's figures: 2.8 datagrams, and 42 s.

## The causes

1. **Notes pushed the receipt out.** The padding was sized for a receipt of 341 bytes and four notes. But a receipt has 361 if its acks cover only a part of the group, as is common in a burst, and a relay whose tags are late sends a notice too. Two liars' timed tags then left it as little as two bytes short, and it was dropped in silence. 4 to 14% of honest relays' meters had no receipt from them, and waited out a whole turn.
2. **The first meters were told of no backlog.** A third of a sharp burst comes in two seconds. Its tags stated 0 or 1 s, and its receipts took 5 to 23 s, since admitting the rest took the cores. Those meters polled two or three operators after 5.5 s.
3. **Stale witnesses gave liars long turns** ([slowest-receipt](bugs/bug-slowest-receipt.md)).
4. **A meter gave way until the cutoff for an answer that was only late,** or because its own sweep had overtaken it.

## The rules

- Once a relay has told a quorum's tags, it sends no note that takes the receipt's room. Those include three honest tags, so the meter waits anyway. Requests that want no receipt still get every tag.
- While reports come faster than its cores could verify them, a node states the backlog that five such seconds would make.
- A tag that states a backlog says to wait 8 s and one and a half times that, where it was 3 s. A wait that is too short costs every meter a poll, and one that is too long delays only liars' meters.
- A meter with no shared link recounts after every long wait before the cutoff. It ends each with a poll, and not a probe, so that an honest operator can push the receipt. A late answer cancels a silence.
- In a backlog, an envelope whose report is not new is parked like a poll. It had been forwarded to all for its tags.

## Figures

Two million meters sent in a sharp burst beside two liars, on a quiet machine with 32 cores, with seeds 9021 to 9023 and `gridsum-lab run --relayed --threads 8`. The builds took turns, and cc2582cd always ran first, just after the reports were made.
All six runs passed the check. The lab's liars are as they were when custody measured 2.6 datagrams and 42 s, on another machine.

| | must / aim | cc2582cd | 890c7044 |
|---|--:|--:|--:|
| datagrams for a reading | 1.9 / 1.4 | 4.03, 3.54, 3.64 | 1.66, 1.66, 1.67 |
| the slowest receipt, s | 70 / 45 | 80, 82, 104 | 57, 60, 59 |
| receipts' p99, s | | 24.5, 25.4, 25.6 | 25.5, 25.0, 24.3 |
| receipts' median, s | | 15.2, 13.7, 14.0 | 11.6, 10.0, 11.4 |
| cutoff to the last total, ms | | 289, 294, 272 | **426, 382, 330** |
| the five honest nodes' CPU, s | | 568, 538, 524 | 521, 488, 515 |
| bytes that meters sent, GB | | 1.75, 1.63, 1.68 | 1.37, 1.37, 1.38 |

**Both aims are missed, and the totals came 0.1 s later,** for a reason that was not sought. 890c7044 has other changes too.

With no fault, 72e19479 took 1.01 datagrams a reading in one such run, which meets the aim of 1.05. Its receipts took 10.5 s at the median and 27.5 at most.

The rules were not measured one by one. These are single runs of 150,000 meters on two cores. *Part* has the room for the receipt, the surge, the recounts, the late answers and the parking.

| build | machine | datagrams: all, honest relays' meters, liars' | receipts in s: median, p99, last | honest relays' meters that had their receipts from them |
|---|---|---|---|--:|
| before | calm | 2.84, 2.24, 4.3 | 22, 42, 80 | 86% |
| part | calm, but other cores | 1.96, 1.3, 3.6 | 16, 29, 59 | 99% |
| before | half as fast, so overloaded | 8.5, 6.8, 12.8 | 70, 109, 137 | 27% |
| all | the same | **10.5,** 9.6, 12.9 | 89, 118, 150 | 25% |
| all, on the cores of *before* | the same, some minutes earlier | 8.3, 6.6, 12.5 | 63, 109, 118 | 61% |

The run with 10.5 missed its deadline by 3 s, and the others passed the check. **So nothing shows a gain in an overload,** and the recounts cost a poll or so more before the cutoff.

## What is not reached

**1.4 datagrams.** A meter whose first relay lies sends an envelope, a probe and an envelope, which alone makes 1.57 for all. A second envelope with no probe would make 1.33. But a node of cc2582cd in a backlog says just what that liar says, and DG3 allows it one copy. A meter could remember that its committee gives custody. That was not built.

**13 datagrams in `overload.sh`.** It was played once, before these changes: 19.8, with no totals after 240 s. Datagrams waited 20 to 40 s at the nodes, so tags came too late to stop anything. A meter sent 3.5 envelopes and 2.5 questions before the cutoff, and 13.8 polls after it.
M3 needs an honest operator to be asked in each minute, and so at least nine polls in those three minutes. Only earlier totals can bring the sum under 13. Parked polls would allow turns of 27 s, but a node that restarts forgets them, and M3 would then fail.
Recounts after the cutoff cost four polls, and could be halved for a meter in custody. That was not tried.
**It is still missed, and by more:** c205d171 took 26.0 and 87f39672 took 20.7, in one run each on the same two cores of a busy machine. Neither had totals after 240 s, when 359,000 and 251,000 readings were saved.
The fleet shares those cores, and [now has a thread on each](a-short-cutoff.md). So it probably sends copies that it used to be too late for, and leaves the nodes less. That was not traced.

**A cutoff of 10 s.** This is the large run with that cutoff, three times on seed 9031. A fifth of cc2582cd's losses is allowed, and **three quarters or more remain.** The five runs whose output was kept fail the check for those readings, and meet the deadline.

| | cc2582cd | 72e19479 |
|---|--:|--:|
| living meters told `late` | 58,696; 60,725; 58,340 | **57,734; 45,182;** the third run's output was lost |
| datagrams for a reading | 10.6, 9.8, 10.9 | 9.3, 8.7 |
| copies sent again, millions | 7.5, 7.3, 7.5 | 6.3, 6.5 |
| datagrams dropped at the nodes' sockets, millions | 2.2, 1.9, 1.8 | 0.36, 0.23 |
| cutoff to the last total, s | 35, 32, 37 | 39, 33 |
| the slowest receipt, s | 72, 75, 77 | 78, 121 |

Custody hardly reduces the copies here. The last resort begins 3 to 5 s before the cutoff, when most of the burst has only just been sent, and each copy delays the tags further. That is read from the small run's traces, and [the losses themselves were traced later](a-short-cutoff.md).
Six times fewer drops saved few readings, so the sockets may not be where they are lost. With 100,000 meters on two slow cores, 12,494 were not saved for cc2582cd's 14,528, and there the fleet itself sent its copies seconds late.

**A wrong guess:** that forwarding every parked poll was a large cost. By arithmetic it is a tenth of a report's checks, and a meter seldom parks two outside an overload.

## The padding on fresh seeds

The 465 bytes had been chosen on the seeds of `meters_that_know_nothing_of_a_slow_and_lossy_link_do_not_fill_it`, which allows 1,400 envelopes for 1,000 readings. This is its hardest case on 40 other seeds. No reading was lost in any.

| first envelope | envelopes: least, median, most | seeds over the limit |
|---|---|--:|
| no custody, whole probes | 1,242, 1,335, 1,470 | 3 |
| unpadded | 1,100, 1,199, 1,298 | 0 |
| 440 | 1,184, 1,274, 1,396 | 0 |
| **465** | 1,263, 1,331, 1,442 | 5 |
| 480 | 1,297, 1,391, 1,485 | 15 |

So the test's limit does not hold on all seeds, with custody or without, and 465 is as good as no custody. It stays: 440 has no room for a notice, five tags and the longest receipt, and 480 is clearly worse.
