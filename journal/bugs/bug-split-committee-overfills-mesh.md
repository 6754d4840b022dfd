# A partition beside two faulty operators can cost a full link readings

**Open.** If two operators are faulty and no three of the rest can talk over a cutoff, a full mesh loses up to a fifth of that interval's readings. If three can, liars can still cost it 4%, or a quarter where a round trip takes over a second. Their meters are told `late`, and the total is exact. With 1,400 bytes a meter in the window and quick round trips, it loses under 1%.

**Found by** the model of the exchange, while [partition-fills-mesh](bug-partition-fills-mesh.md) was fixed.

| lost of 2,000 on 150 kbit/s, four seeds | at first | on fa67e018 | now | of 1,300 on that link |
|---|--:|--:|--:|--:|
| three cut off, and two swallow reports | 617 to 629 | 383 to 438 | 0 | 0 |
| three cut off, and two ask for reports and drop them | 458 to 495 | 92 to 139 | 31 to 78 | 0 |
| two dead, and the rest split two from three | 333 to 382 | 0 to 11 | 0 | 0 |
| two dead, and the rest all apart | 324 to 365 | 230 to 249 | 58 to 106 | 0 |
| two swallow, and the rest all apart | | | 289 to 343 | 0 |

**Cause.** A relay that is cut off and one that has swallowed the report look alike. The only cure is another copy, and the link has 1,031 bytes for each meter up to the cutoff.

**Fixed in part.** Meters now [spend that room on second copies](../second-copies.md), which mends a partition in two beside dead or swallowing operators.

**Why the rest stays.** Where all are apart beside two liars, a meter is sure of an honest operator only after three copies. Those take over 1,200 bytes, so no timer can help.
Beside two dead operators one can, but [each way that we tried](../second-copies.md#what-failed) lost readings beside two liars with no partition at all.

**A fix to try.** Have `gridsum mesh` plan 1,400 bytes for each meter. 2,000 meters would then need 234 kbit/s to meet the deadline. A gateway at the collector needs no second copies.

**Tests.** `nor_does_a_partition_beside_two_liars` and `nor_does_any_split_with_room_for_three_copies` pass.
`nor_do_five_operators_that_are_all_apart` and `nor_does_one_beside_liars_that_ask_for_reports_and_drop_them` are expected to fail.
