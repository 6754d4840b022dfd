# A burst can lose readings at a gateway that gets no tags

**Open.** If a mesh's meters all send at once while their gateway gets no word from the operators until after the cutoff, and the link is only just thin, about 2% of the parcels never reach the gateway in time. Their meters are told `late`.

**Found by** the model of the gateway's pacing. Of 400 meters that sent within 8 s, 6 or 7 were lost on 59 kbit/s on each of three seeds, and none on 30, 35 or 40.

**Cause.** It was not traced. The wider link may look idle to the gateway, which then invites polls in place of deferring.

**Test.** `nor_after_a_burst_on_a_link_that_is_only_just_thin` is expected to fail.
