# waiting-reports-dropped: a node that starts or wakes throws away the reports that wait for it

**Fixed.** After a start or a pause, a node threw away reports that had reached it on time, and then signed `late` for them.

**How it showed.** The check's case `slow-restart` left out 950 of 954 readings that had reached three or more machines on time, and `paused-early` some 20 of 2,050. Sixty reports that were sent to seven starting or paused nodes were all told `late`.

**Cause.** The readers emptied the sockets before the supervisor had opened the round. A report with no round, or whose meter had no pads yet, got `Busy` and was gone. The round then ended admission as if it had seen everything.
The stamp that covered the sockets at a start was also taken after the slow part of that start.

**Fix.** A report that is answered `Busy` now waits, by whichever of the four routes it came: `crates/service/node/src/ingress/waiting/`. One with a good ticket goes to `store/waiting/`, one for each meter and interval.
One whose ticket cannot be checked yet waits in a bounded queue, and its meter's pads are derived at once. So does one that the newest known roster refuses, while the interval's roster is not certain.
A round is given them all, checks them under its own terms, and ends admission only after that. The first stamp dates from when the sockets were bound.

Having the readers wait a few seconds for the round would have mended only a start and a pause. A doubted clock, the horizon and missing pads have the same cause.

**Test.** `reports_that_came_on_time_count_though_their_round_opens_after_the_cutoff_and_late_ones_do_not` and `reports_wait_for_their_meters_pads_and_forgeries_take_no_place_meanwhile`, which fail when nothing is kept.
With real processes, `test_reports_that_lie_in_the_sockets_of_starting_nodes_count_and_late_ones_do_not` counts 0 of 52 without the fix. Run again, `slow-restart` and `paused-early` keep every promise, and all sixty reports are saved.

**Cost.** A new folder, `store/waiting/`, which older programs ignore. One more thread, which sleeps while nothing waits. While an interval has no round, a file is written every 250 ms.
[The bounds](../../docs/scaling.md#reports-that-wait-for-a-round) come to about 330 MB. A stranger can hold up the end of admission at a node that is still deriving its pads: by 2.6 s, and the time for 65,536 of those pads. Nothing changes for a report that finds its round.

**Attack.** Four breaks were shown, each by a test that failed, and all are mended.

- Unchecked reports were dropped 5 s after the cutoff, so a pause or a busy machine lost good ones that waited behind a stranger's forgeries. Now the courier's periods are counted, and a full queue is always checked: `a_pause_while_tickets_are_checked_loses_no_report_that_waits_behind_forgeries`.
- A round was given one file every 20 ms, so meters that spread their reports over a minute held its admission up for 5 s: `meters_that_spread_their_reports_over_many_files_do_not_hold_up_admission`.
- A file that a crash had torn was never removed, so its reports outlasted their epoch: `a_torn_file_of_waiting_reports_is_removed_with_the_others`.
- The fourth [grew in memory during a stall](bug-stuck-interval-stops-intake.md).

Only read, with nothing found: the handing over between the sockets, the queues and the round, ended lanes beside reports that still wait, and taking a meter's place, which needs its ticket on the whole report.
A stranger could still [fill the two queues of unchecked reports](bug-unchecked-reports-crowded-out.md), which has since been mended.

Those mends were then read by someone else, and not run. Nothing new was found.
