# A partition beside two faulty operators can cost a full link readings

**Open.** If operators are cut apart over a cutoff while two also lie, or while two are dead and no three of the rest can talk, a full mesh loses up to a quarter of that interval's readings. Their meters are told `late`, and the total is exact. Half as many meters on the link lose under 2%.

**Found by** the model of the exchange, while [partition-fills-mesh](bug-partition-fills-mesh.md) was fixed. It was not played on real nodes.

| lost of 2,000 on 150 kbit/s, four seeds | before that fix | now | of 1,000 on that link |
|---|--:|--:|--:|
| three cut off, and two swallow reports | 617 to 629 | 383 to 438 | 0 to 3 |
| three cut off, and two ask for reports and drop them | 458 to 495 | 92 to 139 | 0 to 1 |
| two dead, and the rest split two from three | 333 to 382 | 0 to 11 | 0 |
| two dead, and the rest all apart | 324 to 365 | 230 to 249 | 0 |

Operators' links that only just meet the sizing table lose up to 1.5% in such splits.

**Cause.** A relay that is cut off and one that has swallowed the report look alike. The only cure is a second copy, which brings a meter to about 1,400 bytes. The link has 900 for each in the window.

**Tried.** Meters send that copy while the link shows no queue, which saves a quarter of the liars' victims. Using more of the room saved more of them, but lost readings where nobody lied. `gridsum mesh` could ask for twice the room, but 2,000 meters would then miss the deadline on 150 kbit/s in every interval.

Where all are apart, no timer can help. Three honest operators must each get a copy from the meter itself, and three reports take over 1,100 bytes, where the link has 1,031 up to the cutoff.

**Tests.** `nor_does_a_partition_beside_two_liars` and `nor_do_five_operators_that_are_all_apart` are expected to fail.
