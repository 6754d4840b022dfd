# A burst on a full link loses readings if its gateway is cut off

**Open.** If all meters of a link that is as full as `gridsum mesh` allows send at once, while their gateway gets no tags from the operators, 2 to 4% of the parcels do not reach it in time. Their meters are told `late`.

**Found by** the model of the gateway's pacing, with 1,000 meters on 50 kbit/s.

**Cause.** A deferral without tags must be checked with a probe, and after a burst the link has no room for both those and the parcels that it dropped. [The entry on full cells](../full-cells.md) has what was tried.

**Tests.** `and_that_burst_loses_none` is expected to fail. `checks_give_way_to_first_copies_after_a_burst_on_a_link_that_has_no_room_for_both` holds the loss under 4%.
