# few-copies-on-bad-path: a very lossy path and two dead operators could cost a reading

**Fixed.** A relayed meter that was told of a shared link, and heard nobody, sent nine datagrams before the cutoff, so that a committee which was down across it got ten at most. Some went to the dead, and a bad path could lose the rest. No meter has that bound now. The table's last column is what remains: no number of tries is sure to cross a path that loses half.

**How it showed.** The test of such a path had 200 seeds, and passed by luck. Of 6,000, 7 lost their readings. With the bound 6 do, and without it none.

**The first fix.** The last resort never repeated a copy, even when the committee had been heard. It now does, on the direct route's timers, except on a thin link. And a meter that heard nobody then used all nine datagrams.

Lost of 50,000 readings, from 200 meters beside two dead operators that are drawn at random, in simulated time:

| time left, s | loss each way | delay up to, s | 8f8c1c2c | before | with nine | of those, had heard anyone | with ten | with no bound |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 30 to 60 | 10% | 3 | 0 | 1 | 0 | 0 | 0 | |
| | 25% | 0.1 | 0 | 46 | 15 | 0 | 3 | 0 |
| | 25% | 3 | 0 | 106 | 48 | 0 | 17 | 0 |
| | 50% | 0.1 | 0 | 1,921 | 1,149 | 0 | 687 | 1 |
| | 50% | 3 | 0 | 2,832 | 1,973 | 10 | 1,242 | 59 |
| 10 to 30 | 10% | 3 | 0 | 10 | 0 | 0 | 0 | |
| | 25% | 3 | 0 | 249 | 50 | 3 | 17 | 0 |
| | 50% | 3 | 2 | 3,693 | 2,022 | 63 | 1,274 | 127 |
| 3 to 10 | 10% | 3 | 0 | 11 | 1 | 0 | 1 | |
| | 25% | 3 | 1 | 202 | 53 | 9 | 36 | 8 |
| | 50% | 3 | 32 | 2,651 | 1,579 | 109 | 1,135 | 414 |

**Why the bound went.** A meter cannot tell such a path from an outage. Even nine prompt copies, spread evenly, would lose 10 of those 50,000 at 25%. Only dropping the bound in `Turns::spare_requests` cures that. So the target of ten datagrams and the promise that loss costs only time exclude each other. We first kept the bound for all meters, on an estimate that proved ten times too low. Then we kept it on shared links, lest repeats crowd out other meters. But a report that has reached nobody is a first copy, and it is [those that only wait](../waiting-meters.md) that must give way. So the target is withdrawn, and a meter sends about 25 in an outage, and 30 at most.

**Cost.** Meters that are not told of an overloaded link send up to 60% more envelopes, and lose about as many readings. On such a link with delays of 3 s, 8 were lost in six runs, where 4 had been. A committee that is behind gets no more copies in the benchmark.

**Tests.** `nor_does_it_if_the_meter_is_told_that_it_shares_its_link` has the bound. The earlier fixes have `a_bad_path_loses_no_reading_once_an_operator_has_been_heard` and `a_bad_path_loses_no_reading`.
