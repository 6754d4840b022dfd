# waiting-reports-dropped: a node that starts or wakes throws away the reports that wait for it

**Fixed.** After a start or a pause, a node threw away reports that had reached it on time, and then signed `late` for them.

**How it showed.** The check's case `slow-restart` left out 950 of 954 readings that had reached three or more machines on time, and `paused-early` some 20 of 2,050. Sixty reports that were sent to seven starting or paused nodes were all told `late`.

**Cause.** The readers emptied the sockets before the supervisor had opened the round. A report with no round, or whose meter had no pads yet, got `Busy` and was gone. The round then ended admission as if it had seen everything.
The stamp that covered the sockets at a start was also taken after the slow part of that start.

**Fix.** A report that is answered `Busy` now waits, by whichever of the four routes it came: `crates/service/node/src/worker/ingress/waiting/`. One with a good ticket goes to `store/waiting/`, one for each meter and interval.
One whose ticket cannot be checked yet waits in a bounded queue, and its meter's pads are derived at once. So does one that the newest known roster refuses, while the interval's roster is not certain.
A round is given them all, checks them under its own terms, and ends admission only after that. The first stamp dates from when the sockets were bound.

Having the readers wait a few seconds for the round would have mended only a start and a pause. A doubted clock, the horizon and missing pads have the same cause.

**Test.** `reports_that_came_on_time_count_though_their_round_opens_after_the_cutoff_and_late_ones_do_not` and `reports_wait_for_their_meters_pads_and_forgeries_take_no_place_meanwhile`, which fail when nothing is kept.
With real processes, `test_reports_that_lie_in_the_sockets_of_starting_nodes_count_and_late_ones_do_not` counts 0 of 52 without the fix. Run again, `slow-restart` and `paused-early` keep every promise, and all sixty reports are saved.

**Cost.** A new folder, `store/waiting/`, which older programs ignore. One more thread, which sleeps while nothing waits. While an interval has no round, a file is written every 250 ms.
[The bounds](../docs/resource-bounds.md#reports-that-wait-for-a-round) come to about 330 MB. A stranger can hold up the end of admission by 5 s at a node that is still deriving its pads. Nothing changes for a report that finds its round.
