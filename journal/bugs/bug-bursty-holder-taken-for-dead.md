# bursty-holder-taken-for-dead: peers sealed between two bursts of a holder's messages

**Fixed.** If readings reached just one operator shortly before the cutoff, and their meters sent no more, they could be left out and told `late`, with no fault. That took an operator whose messages paused for 0.75 s to a second, as with syncs of over half a second, or with some hundred reports to send from half a second away.

**How it showed.** In the attack on [the wait for a lane that is held up](bug-held-up-lane-sealed-out.md). With that fix and real processes, `far-rush` still broke B11 with seed 601, and 352 readings were left out. `farther-rush` lost 590.
With seed 0 both were spoilt by busy cores, and lost 359 and 636. In the simulator of load, a holder with syncs of 0.55 or 0.7 s lost all of a hoard, even from 25 ms away.

**Cause.** A peer was waited for only until it had been silent for a second, or until 0.75 s after it last said that it was checking. But statuses leave only once all before them is on disk.
Traced in the simulator, those of a holder with syncs of 0.7 s come in bursts 1.4 s apart, and its peers sealed in a gap before they had heard of the hoard.
In `far-rush` one peer sealed within a second of the cutoff, and five at once 2.5 s later. That fits statuses which wait behind batches and reports for TCP's next flight, a round trip later. Its packets were not traced.

**Fix.** A seal waits for a silent peer for 2.5 s. If that peer last said that it was checking, it lags meanwhile. The limits on a lag have not changed, so liars can bring about no longer wait than before.

**Test.** `so_do_those_of_an_operator_whose_messages_come_in_bursts` fails without the fix. `a_peer_that_falls_silent_for_good_is_waited_for_until_a_fixed_time_after_its_last_word` has the limit.
With real processes, and the node built for debugging, `far-rush` keeps every promise with seeds 0 and 601. `farther-rush` does with 601, and with 0 it [still loses 85](bug-far-lone-holder.md).
With seed 0, `kill-two`, `pause-two`, `dying-at-cutoff`, `far-holder`, `slow-syncs-two-dead` and `slow-syncs-liars` keep every promise too. 460 fresh seeds of the simulator pass, half of them with compact batches.
In the simulator of load, three fifths to seven eighths of that hoard of 200,000 now count from 25 ms away.

**Cost.** An operator that dies or is cut off in the last 2.5 s before the cutoff, or just after it, holds up the totals until 2.5 s after its last status. That was a second at most. No message or format changes.

36 trials of load were played with the fix and without, with `graft`, `haul` and `hold` beside an operator that is far, has syncs of 0.7 s, or both. The same ones were late, as in [farther-haul](bug-farther-haul.md), and none counted fewer readings.
Three of `hold` beside hacked meters took 2 to 11 s longer, and 56 s at most. Two took 17 and 22 s less.

**Attack.** Someone who did not write the fix found no regression. Keep it.

- 116 trials of load were played with the fix and without, beside an operator up to 2 s away, with syncs of 0.7 s, or both. Two operators died at the cutoff or 1.5 s before it, or kept their ends back and said that they were checking.
  They said so all the time, every 2.3 s, every 2.3 s to just two peers, or until 8.8 s after the cutoff. Those lies were laid over `graft`, `haul`, `hold` and `phantom` too, and some trials had hacked meters.
- None was late only with the fix. Two were late only without it, and 11 both ways, as in [farther-haul](bug-farther-haul.md). One, with two-faced meters, counted one reading fewer in 4,000.
- The longest wait is the same. On ordinary links, liars that speak every 2.3 s now make the close take 9.85 s, and not 1.75 s. Liars that speak all the time make it take 9.85 s both ways.
- The most that the fix added was 12 s, for `hold` beside a hoard at an operator 0.7 s away with slow syncs. That close took 49 s.
- With real processes, a node that was killed 0.1 s before the cutoff put the totals 2.4 s after it, as the documents say. With intervals of 4 s it was 1.4 s, since a lag ends after a third of an interval.
- That also spares the timed tests. Most that kill a node have intervals of 1 to 4 s, and wait 60 s or more. Three of the lab's scenarios that kill nodes were timed, and the two that owe totals within 60 s of the cutoff had them within 0.7 s.
  `the_roster_and_the_committee_change_under_liars_and_kills` had each within 6.1 s, and waits 180 s.
