# held-up-lane-sealed-out: peers did not wait for a lane whose ids or reports they had asked for

**Fixed.** If a dozen or so readings reached just one operator in the last seconds before the cutoff, and their meters sent no more, they could be left out and told `late`, with no fault. That took an operator over 0.7 s away each way, or one over 0.35 s away that got some 300 at once, passed a thousand reports a second, or had a slow clock.

**How it showed.** It is what [late-ids-miss-the-seal](bug-late-ids-miss-the-seal.md) left. On the round's test bench, where all of these now count:

| each way | lone reports | before the cutoff | counted before |
|--:|--:|--:|---|
| 490 ms | 300 and 600 | 20 ms to 1 s | none |
| 490 ms | 30, beside 1,000 or 1,500 a second that reach everyone | 20 to 600 ms | none or all, by the length of their batches |
| 700 ms, with a clock 1.2 s slow | 18 every 0.4 s | from 3.9 s on | 35 of 180 |
| 1 s | 30 | 2.2 s | none |
| 2 s | 30 | 2.2 to 3 s | none |

The simulator of load showed it with no distance too. Of 200,000 readings that reached one operator 25 ms away in the last 2 s, a sixth counted.

**Cause.** The holder was done, and said so. But its peers could not follow its lane to the end until they had a batch's ids, or enough of its reports to pay its debt. They gave it only the 0.75 s of a prompt peer.

**Fix.** While the end of a live peer's lane waits for such a request, that peer counts as lagging, just as if it had said that it is still checking. A debt counts only while its author delivers.
The limits on the wait have not changed, and a liar could already say so for ever. So liars can bring about no wait that they could not before.

The reply to the last request for ids that was given up is now taken too. The first to a far author always is given up, and to pull the batch whole took a second more.
More readings than can be fetched in 9 s [are left](bug-far-lone-holder.md).

That guess has since been replaced: [the holder itself says](../seal-wait.md) that it needs the time.

**Tried.** To count every debt, paid or not, let `shun` add its 9 s without a word. The close in `the_bulkiest_liars_cost_a_needed_node_on_a_narrow_link_seconds_and_few_bytes` then took 9.9 s.

**Test.** `so_do_hundreds_that_reached_it_at_once` and `so_do_many_that_reached_an_operator_a_second_away` were expected failures, and now pass. The tests beside them have the slow clock and two seconds, and `a_peer_in_debt_lags_once_it_has_begun_to_pay` and a trial of load have the debt.
`a_peer_that_keeps_the_ids_of_a_batch_to_itself_is_waited_for_no_longer_than_one_that_is_checking` has the limit. The tests of the deadline pass unchanged. 3,120 fresh seeds of the simulator pass, from 1,000,000 on in each of its seven ranges, half of them with compact batches.

**Cost.** Totals wait for such a lane, within the same limits as for any lag, even if it turns out to hold nothing of its own. One compact batch and its request are kept for each peer. No message or format changes.

168 trials of load were played with the fix and without, with compact batches and an operator from 25 ms to 2 s away. None counted fewer readings.

- With no liar, and a tenth of the meters sending only to that operator or telling it another reading, the close took up to 8 s longer, and 15 s at most.
- With liars and honest meters, all 49 took exactly as long as before.
- With liars and a tenth of hacked meters, 98 took from 9 s less to 5 s more. Of all trials, 54 were late both with the fix and without, as in [farther-haul](bug-farther-haul.md), but not the same 54.
  One came in time, and `phantom` at 1.5 s went from 59.8 s to 61.1 s. At twelve distances around that, before debts were counted, it took from 11 s less to 4 s more.

**Attack.** Someone who did not write the fix found no regression, but found that it was not enough. Keep it.

- With real processes, `far-rush` and `farther-rush` still broke B11, and a holder with slow syncs still lost its hoard. The cause was [an older bug](bug-bursty-holder-taken-for-dead.md), which is now fixed.
- The trial of `phantom` at 1.5 s is scatter. Over 40 seeds it takes 56.5 to 71.1 s with the fix and 56.1 to 78.5 s without. The means are 61.4 and 63.6 s, and 26 and 28 are late. It belongs to [farther-haul](bug-farther-haul.md).
- Four new lies were laid over `phantom`, `haul`, `graft` and `hold`. A liar keeps its end from all, or from all but two. Or it spoils its tags, answers no pull, and gives the ids only after the request is given up, true or false.
  With no such lie and with liars that say that they are checking, that made 192 trials of load, each with the fix and without. They had an operator up to a second away, and honest or hoarding meters.
  All had totals, each sum was exact, none counted fewer readings, and the same 18 were late. The most that the fix added was 9.5 s, for a hoard a second away, and 7.3 s for a liar that keeps its end.
- Memory was checked only by reading. The batch that is set aside is one for each peer, a reply must fill just the gaps that were asked for, and the batch returns within the bound on those that wait.
