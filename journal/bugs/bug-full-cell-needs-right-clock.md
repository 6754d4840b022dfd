# On a full link behind a gateway, a slow clock can make a meter late

**Open.** On a link that is too full for deferrals with tags, the last meters of the window send 2.5 s before the cutoff by their own clocks. One that is further behind than that is told `late`, with no fault at all. Keep such meters' clocks right, or give the link the room that `gridsum mesh` asks for.

**Found by** an internal review, by reading.

**Cause.** [First copies are stretched](../full-cells.md) into the 14 s after the window, which were also the margin for slow clocks. If all clocks are 3 s behind, 2.4% are lost, and at 10 s 8.9%. Without the stretch it is 12% and 15%.

**A fix to try.** Stretch by the operators' signed time, and not by the meter's clock.

**Test.** `the_last_meter_of_a_full_link_is_in_time_though_its_clock_is_five_seconds_behind` is expected to fail.
