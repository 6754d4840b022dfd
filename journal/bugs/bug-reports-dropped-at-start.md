# reports-dropped-at-start: a node that restarted with a wrong clock gave up an interval's reports

**Fixed.** If nodes were killed just before an interval was published, and came back with clocks far ahead, too few honest operators served its reports for an audit. The totals and the list were right.

**How it showed.** Seed 2,051,702,054 of the simulator failed the rule `liveness`. Only one honest operator of four served the reports of interval 0.

**Cause.** No round opens until the clock is believed. Meanwhile the node took the totals and the list from a peer, and then removed the round's log as needless. But only the round finds which of its reports are on the list.

**Fix.** Unless the node already has those reports, the log stays until its round has been opened, or must be sat out, or its reports are due to be pruned and 30 s have passed since rounds could open.

**Test.** `nodes_that_restart_with_wrong_clocks_and_take_the_list_from_a_peer_still_serve_its_reports` plays that seed, which failed without the fix.
`a_log_stays_until_its_round_has_opened_though_the_seat_comes_late` fails if the log is kept only until the clock is believed.
`a_log_whose_seat_never_comes_goes_when_its_reports_are_due_to` fails if it is kept as long as the list, and `a_log_that_is_old_at_the_start_still_waits_some_seconds_for_its_seat` holds the 30 s.

**Cost.** A start may open one more round, for ten seconds. A node that gets no seat keeps the log meanwhile. The secrets of an epoch that has ended still wait for it only 30 s.

**Attack.** At first the log was kept only until the clock was believed, so a round whose seat came later still lost it. That is mended.
A second attack gave a worker no seat at all. The log then stayed as long as the list, 192 intervals and not 8, and no later reports could have been pruned or shed meanwhile. That is mended too.
By reading, the round that opens late only replays its own log, as after any restart, and no fresh round opens for a settled interval.
A round that opens and then fails on its disk still gives up its log. That node is one of the faults, and an audit takes the reports from another.
A third attack gave a restarted worker its seat after 0 to 3,000 s, with 8, 9 or 38 intervals published, and with or without the list: 36 cases. No log was given up before its reports were due to go, nor without its list.
With 38 and the list, the log went with no round seen open, even if the seat came in time. By reading, a round whose list is saved is retired at once if it is more than `notice_intervals` behind. That node then lacks that interval's reports.

Someone else looked into that, and **it loses no reading.** Such a round goes only once the interval's signed totals and its list are on this disk. So the readings are already counted, and meters are answered from the list.
`a_log_that_is_far_behind_stays_until_its_totals_and_list_are_saved` holds back each of the two, 36 intervals behind, and the log stays. With the totals alone it goes only when the list is due to, or when its epoch has ended.
By reading, the node lacks only the stubs for an audit, like any node that was away while the interval was counted. By default those go after 8 intervals anyway, and the notice is 12, unless the interval was published late. An audit takes them from an operator that counted.
