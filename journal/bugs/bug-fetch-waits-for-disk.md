# fetch-waits-for-disk: each round trip for reports waited for the syncs of a slow disk

**Fixed.** With two million meters, two silent operators and one whose syncs took 0.7 s, hacked meters or lying relays could make the totals late by 50 s or more.

**How it showed.** In the simulator of load, with the two attacks of [far-fetch](bug-far-fetch.md) and its fix, and every operator 25 ms away. In seconds from the cutoff, of 60 allowed:

| a sync takes | a tenth send to that operator alone | fixed | two sevenths leave it out | fixed |
|---|--:|--:|--:|--:|
| 0.1 s | 13 | 12 | 3 | 3 |
| 0.3 s | 48 | 18 | 33 | 7 |
| 0.7 s | **111** | 28 | **over 120** | 9 |

Branches came as slowly. With syncs of 0.7 s, `haul` took 43 s, and now takes 20. With that operator also half a second away, and hoarding meters, `haul` took **74** s and `graft` **70**. They now take 52 and 56.

**Cause.** No message left before the writes ahead of it were synced, and a node that fetches is always writing. So each window of reports took up to three syncs.

**Fix.** Requests for reports, ids, lanes and branches leave at once, and so do the reports that answer them. A request promises nothing, and a report is its meter's word, and not the operator's. Batches, statuses and all else still wait.

**Test.** `an_operator_with_a_slow_disk_serves_and_fetches_reports_in_time`. Its two trials are the last row, which was run with and without the fix. Also `an_operator_with_a_slow_disk_fetches_the_longest_decided_branches_in_time`.

**Cost.** The disk no longer paces a node's fetching, so fetched reports can wait in memory for it, as those from meters do. No format changes.

**Attack.** Both tests fail with the fix switched off, at 111 s and 34 s. The rest was read. None of the five messages is signed, and no receiver takes one as a witness of what its sender holds, so a crash after one contradicts nothing.
A pass, and so a receipt, still waits for its report's sync. Only signed reports that a lane names and the node lacks are stored, and the round stops when 4,096 turns wait for its disk.
