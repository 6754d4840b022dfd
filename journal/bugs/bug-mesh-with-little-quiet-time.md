# A mesh with short intervals or a late cutoff can still lose readings in a partition

**Open.** A mesh that uses relays, and is as full as `gridsum mesh` allows, can lose readings in a partition beside two faulty operators if its intervals are shorter than 15 minutes or its cutoff is later than 110 s. That is up to 2 in 1,000 if its meters send evenly, and a tenth of a burst where a round trip takes over a second. The meters are told `late`. A gateway at the collector needs no such room.

**Found by** the model of whole devices, while [the room for a mesh](../room-on-a-mesh.md) was checked against handovers.

**Cause.** The plan is enough only for meters that take notes. They take them only where the time from the cutoff to the next close has room for 20,000 bytes each, since receipts that are put off must share it with a handover.

**Tried.** Notes on every tight link cured this, and cost up to 6% of the readings over a rotation with no fault at all.

**Also seen,** before this change as after, with two dead operators and a rotation. With 200 meters on 12 to 15 kbit/s and cutoffs of 292 to 361 s, up to 8 of 2,600 readings were lost. With a cutoff of 880 s, so that there is no quiet time, 40 meters on 2 kbit/s lost 10 of 440. Neither was traced.

**A fix to try.** Let a meter that has its note fetch the receipt within the window, as far as the link has room.

**Test.** `nor_does_the_old_density_with_the_later_cutoff_that_it_now_needs` is expected to fail.
