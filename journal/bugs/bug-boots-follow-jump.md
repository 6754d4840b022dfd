# Machines that boot during a jump of the clocks

**A limit.** If five operators' machines boot while their wall clocks are wrong by the same amount, they sign intervals early, and keep that time for 15 minutes after it is mended. Liars count among the five. Reboot no machine while `GridsumClockUnconfirmed` fires. Four did the same harm, which is fixed.

**Found by** a test of the fix of [restarts-confirm-jump](bug-restarts-confirm-jump.md), on real processes. With clocks 60 s ahead for 17 s, 152 of 504 readings were counted.

**Cause.** After a boot a node has only its wall clock, and believes one that fits its disk. Four lanes that end early end admission for all.

**Fix, for four.** Until its time is borne out, a node takes a cutoff to have passed only once four peers' clocks show so too. Four that are alike are only three peers to each other. Once it has heard four, it signs no time for meters while they are over 10 s behind. Until then it signs its own, as before, since meters need a time from as few as three. [The entry on clocks](../clocks.md#four-boots) has the options.

Seven real nodes had 60 real meters, intervals of 20 s and a cutoff of 15 s. Four booted with their clocks 60 s ahead, and stayed so. Each program ran once.

| | through relays, twice | through a gateway | totals |
|---|--:|--:|---|
| cc2582cd | 0 of 120 | 0 of 60 | signed empty before the close |
| now | 120 of 120 | 60 of 60 | 0.2 to 0.3 s after the true cutoff |

The four still stamp reports by their own clocks. So a reading is sure to count only if it reaches one of the other three, as all did here. One that reaches only the four is rejected as late, though it was on time. Four clocks that are behind admit late readings, [as any slow clock does](../../docs/threat-model.md#being-counted-and-on-time).

**Why five are a limit.** They see the same as five with right clocks beside two liars, and must serve. An internal review upheld that.

**The other side of it.** If all clocks were wrong, and are corrected while all processes restart, nodes go on by the wrong time that they inherit for 15 minutes. Before [they inherited it](bug-restarts-confirm-jump.md), a restart ended that wait. They see the same as in a restart during a jump, for which `processes_that_all_restart_during_a_jump_go_on_by_the_time_that_they_inherit` demands the wait, so no test can demand otherwise.

**Tests.** `five_machines_that_boot_with_one_time_go_by_it_whatever_the_other_two_offer` pins the edge. `a_machine_that_boots_does_not_go_by_a_jump_that_three_peers_ignore` was the expected failure, and demanded that the node have no time at all. With the same peers it now demands that admission ends at the true time, neither sooner nor later, which an internal review found as strict. `machines_that_boot_during_a_jump_of_all_clocks_end_no_interval_early` has real nodes.

**Cost.** Only beyond two faults. If five start cold beside two absent operators, and one of their clocks is slow, totals are that much late for up to 15 minutes.
