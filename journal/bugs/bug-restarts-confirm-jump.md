# Nodes that restart during a jump of all clocks make the others follow it

**Open.** If three nodes restart while all wall clocks are wrong by the same amount, the committee follows the wrong time, and so signs intervals early or drops readings that are on time. Restart no node while `GridsumClockUnconfirmed` fires.

That ends when the clocks are mended. If five or more restarted, it lasts for 15 minutes beyond.

**Found by** an independent check of the promises, as part of [a larger loss](bug-mended-clock-drops-readings.md).

**Cause.** A starting node believes a clock that fits its disk, before it has heard a peer, and then offers that as its trusted time. By reading, two liars and one restart do the same.

**Cures to try.** Keep the trusted time with the record's copy in memory, which covers a restart of the process. For a reboot, let a time that was believed at a start confirm nothing while three peers trust another.
To let any three peers hold a node to its time does not work: four that restarted would then hold each other to the wrong one.

**Test.** `a_jump_is_ignored_though_three_peers_have_restarted_during_it` is expected to fail.
