# far-lone-holder: hundreds of readings that only a very far operator held were left out

**Fixed.** A far operator now sends its peers, unasked, up to 8,192 reports that only it may have. Before that: if readings reach just one far operator in the last seconds before the cutoff, and their meters send no more, those that its peers cannot fetch in their wait of up to 9 s are left out and told `late`, with no fault. At 1.5 to 2 s away each way that takes over a hundred, or near 2 s a dozen if its clock is slow or it is very busy. From nearer it takes more: some 300 at once at a second. At half a second 370 counted with real processes, and 3,000 in a simulation. Tens of thousands are too many even for a near operator whose disk is slow. None was saved. Keep operators within half a second of each other.

**How it showed.** It is what [the wait for a lane that is held up](bug-held-up-lane-sealed-out.md) leaves. On the round's test bench, with reports that came at eight times from 20 ms to 3.6 s before the cutoff:

| each way | lone reports | counted |
|--:|--:|---|
| up to 1.25 s | 30 to 600 | all |
| 490 ms | 3,000, at two times | all |
| 1.5 to 2 s | 30 and 100 | all |
| 1.5 s | 200 and 600 | all from 1.9 s before the cutoff, and at worst 142 |
| 1.75 s | 200 and 600 | at worst 134 |
| 2 s | 200 | 138 to 169 |
| 2 s | 600 | at worst none |
| 2 s | 18 every 0.4 s | 157 of 180 |
| 2 s, with a clock 1.2 s slow | 30 | all from 1.9 s before the cutoff, and at worst none |

That was with reports of 680 bytes. With [342](../short-report.md), a first request brings 270, and at 2 s all of 240 count, 243 to 260 of 280, and at worst none of 300.

In the simulator of load, of 200,000 that reach one operator in the last 2 s, all count at 25 ms, two thirds at half a second, and a twenty-fifth at a second.
If that operator's syncs also take 0.7 s, three fifths count at 25 ms, a fifth at half a second, and a hundredth at a second. [None did before](bug-bursty-holder-taken-for-dead.md).

The bench does not model TCP, and real links do worse. In `farther-rush`, of some 370 that reach an operator a second away within 0.1 s, all counted with seed 601, and 85 were left out with seed 0.
Its peers sealed 7 s after the cutoff, which is what a lane that lags by a second is given to settle. At half a second, in `far-rush`, all counted. No more than 370 were tried with real processes.

**Cause.** A long batch must cross the link, then the request for its ids and the reply, and then the request for its reports and that reply. At 2 s those five crossings take 10 s. By that argument a few lone reports in a busy operator's long batch are lost too, though 30 beside 1,000 a second counted in six runs.
The first request to a peer brings at most 169 reports, and each further round trip three times as many.
A peer two seconds away can also be silent for a round trip, which is longer than the 2.5 s that a silent one is waited for. That was not run.

**Tried.** Sending short batches whole, waiting for a lane that is held up, and taking ids that come late were all kept. To send every batch whole would take eight times the bytes just when a burst fills the links.
A larger first request would let a liar hold up more of the window. Neither was built, and each would only move the limit: [no longer wait fits the deadline](bug-stalled-lone-holder.md), and some number of reports is too many for any wait.

**Judged twice.** It was closed as a limit, and an independent reading [did not uphold that](../limits-judged-again.md#not-upheld), since five crossings are a choice.

**Fix.** Half a second after it has ended its lane, an operator looks for living peers that have not said that they have that end. Near ones have, so a usual close sends nothing more. To each of the others it *pushes* the reports that it has passed and that have at most two passes. That is one crossing.
The receiver checks their signatures in that peer's share of its cores, and stores them even if no batch that it follows names them yet, since that batch may be waiting for their ids. A liar gains 8,192 checks a round: it could always have a signed report stored by passing it.

| lone reports, 2 s away each way, on the bench | of 280 | of 3,000 |
|---|--:|--:|
| before | 243 to 260 | not run; of 300, at worst none |
| [every late reply is taken](../scheduling-rounds.md), alone | all | not run |
| with the push, from 20 ms to 2.2 s before the cutoff | all | all |

A larger first request was weighed again. It sends no duplicates, but still takes three crossings, or five for a long batch.

**What is left.** With more than 8,192 such reports, none is pushed, since that is a late burst which peers have too. An operator 2 s away has seen no pass of anything from its last 4 s, so that also happens while over 2,000 ordinary reports a second are still coming at the cutoff. It then fares as before. The bench has no TCP, and the push was not played on real far links.

**Tests.** `of_hundreds_that_reached_only_an_operator_two_seconds_away_all_count` was the expected failure, and now has 3,000 too. `a_peer_may_send_only_so_much_unasked_only_near_the_cutoff_and_from_its_own_share` has the bounds. `so_they_do_if_it_was_held_back_for_another_round_at_the_cutoff` has a push that must wait.
Two tests that withhold a batch's ids now drop pushes too, or their fault would no longer strike. An internal review checked that, and their assertions are unchanged.

**Cost.** Up to 2.8 MB to each far peer, and from it, in an interval.
