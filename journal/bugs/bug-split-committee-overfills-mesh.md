# A partition beside two faulty operators cost a full link readings

**Fixed.** If two operators were faulty and the rest were split over a cutoff, a mesh that was as full as `gridsum mesh` allowed lost up to a quarter of that interval's readings. The fix only avoids that, by planning more room. [At the old density](bug-mesh-of-older-plan.md), which is the project's target, it is still open.

**Found by** the model of the exchange, while [partition-fills-mesh](bug-partition-fills-mesh.md) was fixed.

| lost of 2,000, four seeds | at first | on fa67e018 | with second copies | on the 434 kbit/s now planned, and not 150 |
|---|--:|--:|--:|--:|
| three cut off, and two swallow reports | 617 to 629 | 383 to 438 | 0 | 0 |
| three cut off, and two ask for reports and drop them | 458 to 495 | 92 to 139 | 31 to 78 | 0 |
| two dead, and the rest all apart | 324 to 365 | 230 to 249 | 58 to 106 | 0 |
| two swallow, and the rest all apart | | | 289 to 343 | 0 |

The last column's swallowing rows were played at a quarter of the size.

**Cause.** A relay that is cut off and one that has swallowed the report look alike, so a meter is sure of an honest operator only after three copies. The plan had room for two.

**Fix.** Meters first [spent their room better](../second-copies.md). Now [the plan has 2,600 bytes for each](../room-on-a-mesh.md), and not 900. Two siblings lost readings on links with room, and went with it: meters there took no notes, and a meter with a round trip of 3 s probed when only a copy could still arrive.

**Tests.** `nor_do_five_operators_that_are_all_apart` and `nor_does_one_beside_liars_that_ask_for_reports_and_drop_them` were expected to fail, and now play the link that the planner's own code asks for. [A mesh that is not widened](bug-mesh-of-older-plan.md) still loses those readings, and keeps the old tests. Also `a_planned_link_loses_nothing_in_any_split_whenever_its_meters_send_and_however_far_they_are`, `nor_does_a_link_with_more_room_than_was_planned` and `a_plan_makes_room_for_the_fullest_mesh_or_is_refused`.

**Cost.** Through relays and with totals in two minutes, 150 kbit/s may have 692 meters, and not 2,000. On links with up to 8,000 bytes a meter, receipts may now come after the cutoff. [With shorter intervals or a later cutoff](bug-mesh-with-little-quiet-time.md), some of the loss remains. [A link that is both slow and lossy](bug-slow-lossy-mesh-in-split.md) can still lose a reading.
