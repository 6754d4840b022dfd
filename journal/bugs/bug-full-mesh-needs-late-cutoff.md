# A full mesh lost readings, or had late totals

**Fixed.** For a full mesh whose meters send at once or by signs of life, a cutoff of 110 s lost readings, and the ceremony chose one of up to 240 s unasked. The fix only avoids that, by planning more room. [At the old density](bug-mesh-of-older-plan.md), which is the project's target, it is still open.

**Found by** an independent reading of the tests that [the planner's fix](bug-burst-needs-wider-link.md) had replaced.

**Cause.** That fix asked for more time, where it should have asked for more room.

**Fix.** The ceremony lengthens no cutoff beyond 110 s by itself. It refuses the plan, and says which rate those meters need and how many the link can have. So does `gridsum mesh`. Later totals take an explicit `--cutoff`.

**Tests.** `it_makes_room_for_meters_that_send_late_or_together_unless_that_is_ruled_out`. `a_cutoff_of_110_s_loses_none_of_a_burst` and `nor_of_twelve_seconds_halfway_to_it` were expected to fail on 150 kbit/s, and now play the links that the planner's own code asks for. [A mesh that is not widened](bug-mesh-of-older-plan.md) still loses those readings, and keeps the old tests.

**Cost.** With [room for a partition](../room-on-a-mesh.md), 2,000 meters with signs of life need 1,156 kbit/s through relays, or 267 through a gateway. To let them send from the start of the window would cut that to 434 and 100, and was not tried.
