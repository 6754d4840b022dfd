# Four machines that boot during a jump of the clocks drop readings

**Open.** If four or more operators' machines boot while their wall clocks are wrong by the same amount, readings that are on time can be dropped, and five sign intervals early. Reboot no machine while `GridsumClockUnconfirmed` fires.

With four that ends when the clocks are mended, and with five 15 minutes later. By reading, a liar can stand for one of them.

**Found by** a test of the fix of [restarts-confirm-jump](bug-restarts-confirm-jump.md), on real processes. With clocks 60 s ahead for 17 s, 152 of 504 readings were counted.

**Cause.** After a boot a node has only its wall clock, and believes one that fits its disk. Four lanes that end early end admission for all.

**Why it is not fixed.** Five such machines see the same as five with right clocks beside two liars, and must serve. Four could see that three peers ignore the jump. But to stamp reports rightly they would have to take those peers' time, and no peer may set a node's time. That was not built.

**The other side of it.** If all clocks were wrong, and are corrected while all processes restart, nodes go on by the wrong time that they inherit for 15 minutes. Before [they inherited it](bug-restarts-confirm-jump.md), a restart ended that wait. They see the same as in a restart during a jump, for which `processes_that_all_restart_during_a_jump_go_on_by_the_time_that_they_inherit` demands the wait, so no test can demand otherwise.

**Test.** `a_machine_that_boots_does_not_go_by_a_jump_that_three_peers_ignore` is expected to fail.
