# A mesh with short intervals or a late cutoff lost readings in a partition

**Fixed.** A mesh that uses relays, and is as full as `gridsum mesh` allows, lost up to a tenth of a burst in a partition beside two faulty operators, if its intervals were shorter than 15 minutes or its cutoff later than 110 s.

**Found by** the model of whole devices, while [the room for a mesh](../room-on-a-mesh.md) was checked against handovers.

**Cause.** Its meters take no notes, since receipts that are put off would have to share a short quiet time with a handover. One switch chose both notes and the turns that spare a link. So they sent blind copies after three silences, and seven in the last resort.

**Fix.** [Turns spare every tight link](../copies-on-a-mesh.md#what-was-kept), and its meters still ask for receipts. One that has spent its share in a burst gets further tries. Sixteen cases of faults, splits and bursts lose none on eight fresh seeds, where they lost 134 of 6,400. Notes on every tight link had cured it too, and cost up to 6% over a rotation.

**Cost.** A meter on such a link whose receipt is lost, and that then hears of five holders, fetches it after the cutoff.

**Also seen** with two dead operators and a rotation: 200 meters on 12 to 15 kbit/s, with cutoffs of 292 to 361 s, lost up to 8 of 2,600 readings. A replay on the single sender still lost up to 5. Late meters without the time asked the two dead operators 16 to 20 s apart, and missed the cutoff. Those pauses are now cut short, and 16 runs lose none. [With no quiet time at all](bug-mesh-without-quiet-time.md), readings are still lost.

**Test.** `nor_does_the_old_density_with_the_later_cutoff_that_it_now_needs`, which was expected to fail.
