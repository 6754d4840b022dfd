# A mesh with short intervals or a late cutoff lost readings in a partition

**Fixed.** A mesh that uses relays, and is as full as `gridsum mesh` allows, lost up to a tenth of a burst in a partition beside two faulty operators, if its intervals were shorter than 15 minutes or its cutoff later than 110 s.

**Found by** the model of whole devices, while [the room for a mesh](../room-on-a-mesh.md) was checked against handovers.

**Cause.** Its meters take no notes, since receipts that are put off would have to share a short quiet time with a handover. One switch chose both notes and the turns that spare a link. So they sent blind copies after three silences, and seven in the last resort.

**Fix.** [Turns spare every tight link](../copies-on-a-mesh.md#what-was-kept), and its meters still ask for receipts. One that has spent its share in a burst gets further tries. Sixteen cases of faults, splits and bursts lose none on eight fresh seeds, where they lost 134 of 6,400. Notes on every tight link had cured it too, and cost up to 6% over a rotation.

**Cost.** A meter on such a link whose receipt is lost, and that then hears of five holders, fetches it after the cutoff.

**Also seen** earlier, with two dead operators and a rotation, and not played again. With 200 meters on 12 to 15 kbit/s and cutoffs of 292 to 361 s, up to 8 of 2,600 readings were lost. With a cutoff of 880 s, 40 meters on 2 kbit/s lost 10 of 440.

**Test.** `nor_does_the_old_density_with_the_later_cutoff_that_it_now_needs`, which was expected to fail.
