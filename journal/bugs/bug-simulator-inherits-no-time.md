# Seeds fail if simulated processes restart during a jump of the clocks

**Fixed.** On 85757a8f, 7 of [700 fresh seeds](../seeds-mutants-and-fuzzers.md) with accidents failed. None broke a rule on readings, totals or privacy before it was stopped.

| seed | rule | on cc2582cd | with the time inherited |
|---|---|---|---|
| 2520000374, 2520000451, 2520000550 | `liveness` | fails | passes |
| 2520000629 | `liveness` | fails | `cutoff`, by a day |
| 2520000169 | `cutoff` | fails, by `liveness` | passes |
| 2520000490 | `cutoff` | passes | passes |
| 2520000433 | `cutoff` | passes | `cutoff`, by an hour |

**Cause.** A real process [inherits the time](bug-restarts-confirm-jump.md) through a file, and simulated hosts had none. So to their clocks each restart was a boot, and **the simulator had never played inheritance.**

- In the first five, all restart with clocks 15 minutes behind, and keep that time. Real machines that boot so would too, which is [a limit](bug-boots-follow-jump.md).
- In the last two, a restarted node has too few peers with right clocks. Since 96ec8266 it then keeps admission open, and the judge does not know that rule. By our reading it still stamps reports by its own clock, so none that is late gets in.

**Fix.** A simulated host keeps the time in memory until it boots, which gave the last column. The two that were left were late by the size of their jumps, and were the judge's mistake: it took a process that starts to go by its wall clock.
For one that inherits a time and starts during a jump ahead, it now goes by the time from before, as it does for one that runs through the jump.

**Test.** `processes_that_restart_during_a_jump_go_on_by_the_time_that_they_inherit` plays the former expected failure's seed, and those two.
