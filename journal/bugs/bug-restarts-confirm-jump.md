# Nodes that restarted during a jump of all clocks made the others follow it

**Fixed.** If three nodes restarted while all wall clocks were wrong by the same amount, the committee followed the wrong time, and so signed intervals early or dropped readings that were on time. [Four machines that boot](bug-boots-follow-jump.md) are a bug of their own.

**Found by** an independent check of the promises, as part of [a larger loss](bug-mended-clock-drops-readings.md).

**Cause.** A starting node believed a clock that fitted its disk, before it had heard a peer, and then offered that as its trusted time. By reading, two liars and one restart did the same.

**Fix.** A process leaves its time to the next one in the same boot. And a time that rests on a boot alone is offered only once peers bear it out. [The entry on clocks](../clocks.md#a-start-during-a-jump) has the options.

Seven real nodes had 56 real meters and intervals of 4 s. All nodes' clocks jumped for 17 s. Each case ran once, and nine intervals hold 504 readings.

| jump | during it | counted before | counted now |
|--:|---|--:|--:|
| +60 s | three restart | 151 | 504 |
| -30 s | all seven restart | 336 | 504 |
| +60 s | three boot | 136 | 504 |
| -30 s | three boot | 392 | 504, but totals waited for the mending, and meters saw no receipt for three intervals |

**Tests.** `a_jump_is_ignored_though_three_peers_have_restarted_during_it` was the expected failure. Its peers now send what a heartbeat carries, which is the offered time. `a_jump_of_all_clocks_is_ignored_though_all_nodes_restart_during_it` has real nodes.
Two existing tests restarted nodes with another clock, to play a start that has no time. They now remove the note first: `a_quorum_of_clocks_that_jump_a_day_ahead_signs_no_future_interval_even_after_a_restart`, which plays a plain restart too, and the check's `run_two_hours_ago`.

**Cost.** A small file in memory is written twice a second. If all clocks were wrong and have been corrected, a restart no longer ends the wait of 15 minutes, and begins it again.
A node whose own offered time is wrong, beside two absent operators and two that have just booted, is confirmed only after that wait.
