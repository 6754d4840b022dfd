# Machines that boot during a jump of the clocks

**A limit.** If five operators' machines boot while their wall clocks are wrong by the same amount, and their anchors have restarted too, they sign intervals early, and keep that time for 15 minutes after it is mended. Liars count among the five. Reboot no machine while `GridsumClockUnconfirmed` fires. Four did the same harm, and so did five whose anchors stayed up, which is fixed.

**Found by** a test of the fix of [restarts-confirm-jump](bug-restarts-confirm-jump.md), on real processes. With clocks 60 s ahead for 17 s, 152 of 504 readings were counted.

**Cause.** After a boot a node has only its wall clock, and believes one that fits its disk. Four lanes that end early end admission for all.

**Fix, for four.** Until its time is borne out, a node takes a cutoff to have passed only once four peers' clocks show so too. Four that are alike are only three peers to each other. Once it has heard four, it signs no time for meters while they are over 10 s behind. Until then it signs its own, as before, since meters need a time from as few as three. [The entry on clocks](../clocks.md#four-boots) has the options.

Seven real nodes had 60 real meters, intervals of 20 s and a cutoff of 15 s. Four booted with their clocks 60 s ahead, and stayed so. Each program ran once.

| | through relays, twice | through a gateway | totals |
|---|--:|--:|---|
| cc2582cd | 0 of 120 | 0 of 60 | signed empty before the close |
| now | 120 of 120 | 60 of 60 | 0.2 to 0.3 s after the true cutoff |

The four still stamp reports by their own clocks. So a reading is sure to count only if it reaches one of the other three, as all did here. One that reaches only the four is rejected as late, though it was on time. Four clocks that are behind admit late readings, [as any slow clock does](../../docs/threat-model.md#being-counted-and-on-time).

**Fix, while anchors run.** A node leaves its offered time at its anchor, with the anchor's uptime. After a boot it recalls the time from that, and goes on as a process that has inherited it. Rounds open by it once three peers offer the same, and stamp reports by it.

| the first sketch | what broke it, on paper | now |
|---|---|---|
| The start waits for the anchor. | A node without its anchor still signs the time for meters. | It waits 2 s at most. |
| Any age will do. | Uptimes drift apart, so after a long stop no three would agree. | It must be under 15 minutes old. |
| It counts as a process's time does. | An anchor that was paused would have late reports stamped as on time. | Until peers bear it out, it makes no report earlier. |
| It holds for 15 minutes. | One paused anchor would keep five nodes from any time, after a blackout. | It is dropped once four peers have been heard for 5 s. |

Waiting for a quarter of the meters lost too. After a blackout most may be dark, and with spread sends a quarter comes long before the rest.

It has a price. If four anchors are resumed with their memory after losing the same time, or two beside two liars, and their nodes boot, those can keep the earlier time for 15 minutes, unless three peers offer the true one. That delays totals and admits late readings. The manual forbids such a resumption.

**Why five are a limit.** If their anchors have restarted too, nothing has kept the time. They see the same as five with right clocks beside two liars, and must serve. An internal review upheld that.

**The other side of it.** If all clocks were wrong, and are corrected while all processes restart, nodes go on by the wrong time that they inherit for 15 minutes. Before [they inherited it](bug-restarts-confirm-jump.md), a restart ended that wait. They see the same as in a restart during a jump, for which `processes_that_all_restart_during_a_jump_go_on_by_the_time_that_they_inherit` demands the wait, so no test can demand otherwise.

**Tests.** `five_machines_that_boot_with_one_time_go_by_it_whatever_the_other_two_offer` pins the edge. `any_number_of_machines_that_boot_with_one_wrong_time_lose_no_reading_while_their_anchors_run` plays one to seven boots in the simulator, and not on real processes. `a_machine_that_boots_does_not_go_by_a_jump_that_three_peers_ignore` was the expected failure, and demanded that the node have no time at all. With the same peers it now demands that admission ends at the true time, neither sooner nor later, which an internal review found as strict. `machines_that_boot_during_a_jump_of_all_clocks_end_no_interval_early` has real nodes.

**Cost.** A boot takes up to 2 s longer while the anchor is down. The rest is only beyond two faults. If five start cold beside two absent operators, and one of their clocks is slow, totals are that much late for up to 15 minutes.
