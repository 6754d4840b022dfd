# A burst lost readings at a gateway that got no tags

**Fixed.** If a mesh's meters all sent at once while their gateway got no word from the operators until after the cutoff, and the link was only just thin, about 2% of the parcels never reached the gateway in time.

**Found by** the model of the gateway's pacing. Of 400 meters that sent within 8 s, 6 or 7 were lost on 59 kbit/s on each of three seeds, and none on 30, 35 or 40.

**Cause.** By reading, the link looks idle to the gateway, which says to wait and does not defer. Each meter then asks again after half of the time left, with a poll that has room for a receipt. Those polls fill the link just before the cutoff, when the last parcels are sent again.

**Fix.** On a thin link and before the cutoff, a meter that was told to wait asks with a probe of 76 bytes. It polls once the gateway says that the receipt is ready.

An internal review found that those probes never gave way to the parcel, as two silent polls do. They now count as polls.

**Cost.** One more round trip for a receipt whose first sending was lost.

**Test.** `nor_after_a_burst_on_a_link_that_is_only_just_thin`, which was expected to fail, and `a_gateway_that_says_to_wait_and_then_falls_silent_gets_the_parcel_again_on_a_thin_link`.
