# A meter checks a deferral only as far as its link has room

**A limit.** On a thin link, a meter whose only route is a gateway loses its reading if the gateway reaches no operator and then loses both its memory and its file of parcels, when the link has no room to carry them again. The meter is told `late`. Give a mesh's gateway a disk that lasts.
A forger who overhears a meter can do the same if its parcel and its checks are all lost. On a link that has under 580 bytes a meter, which is less than `gridsum mesh` plans, there is no check.
There [an empty acknowledgement counts as a deferral](../bunching.md#fewer-bytes), even from a gateway that would have said to poll in 4 s, or from a CoAP proxy.

**Found by** a reading of [an earlier fix](bug-deferral-is-not-authenticated.md). This is what [the gateway's file](bug-cut-off-gateway-dies-with-parcels.md) does not cure.

**Cause.** A gateway that reaches no operator has no tags, so its deferral looks like a forgery. A meter checked it once, and then believed it.

**Fixed in part.** A meter now checks again while the link has room for that. An earlier try at this crowded out first copies, but that was mostly [another bug](bug-burst-at-cut-off-gateway.md). These are the readings lost, on three seeds, if the gateway forgets all that it has:

| link | forgets at | one check | one, at half of the time left | as many as fit |
|---|--:|--:|--:|--:|
| 400 meters, 59 kbit/s | 60 s | 149 to 177 | 31 to 33 | **0** |
| 400 meters, 30 kbit/s | 30 s | 46 to 50 | 0 | **0** |
| | 60 s | 172 to 185 | 121 to 131 | **119 to 129** |
| 1,000 meters, 50 kbit/s, as planned | 30 s | 165 to 175 | 216 to 227 | **165 to 175** |

The later single check also lost 20 to 28 on the planned link when the gateway forgot nothing. The last column is from a prototype, whose rule for room differed a little.

A key for the gateway was the fix that we had meant to try. It would not help, since the deferral was true when it was given. It would stop only the forger, who can do more harm with junk.

**Upheld as a limit** by an independent review. The reading has reached no aggregator, and a planned link has 200 bytes a meter to spare, where asking and resending take 606. It accepted [the link without checks](../full-cells.md) only where tags cost readings.

**Tests.** `a_gateway_that_forgets_its_parcels_gets_them_again_if_the_link_has_room`. `a_gateway_that_forgets_a_parcel_after_the_first_check_loses_it_only_on_a_link_with_no_room_for_another` and `but_on_a_link_that_has_room_for_parcels_and_not_for_tags_none_is_checked` pin the edges.

**Cost.** While a gateway is cut off, checks fill what room its link has.
