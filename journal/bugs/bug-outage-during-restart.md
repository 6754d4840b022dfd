# outage-during-restart: a power failure that was counted during a restart went unseen

**Fixed.** If a telegram's count of power failures rose while `gridsum-meter` was restarting, the interval still got a reading, which hid no neighbour's.

**How it showed.** It was a part of [unseen-outage](bug-unseen-outage.md). A real DSMR 5 telegram whose count rose between two runs gave its interval's reading.

**Cause.** The last counts were only in memory.

**Fix.** They are kept in `power-failures.json`. The meter is told of the interruption before the new counts are written, so a crash between the two loses nothing. A file that cannot be read counts as a failure.

**Test.** `a_power_failure_that_is_counted_during_a_restart_costs_its_interval_and_a_restart_alone_none` fails without the fix.

**Cost.** One small file, written when a count changes.

**Attack.** Only read, and nothing was found. The interruption is stored before the counts and before the telegram's sample, and serial, TCP and MQTT sources all pass this way.
If the file could never be written, a failure during a restart [still goes unseen](bug-unseen-outage.md), and the log warns of that.
