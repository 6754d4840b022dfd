# A slow and lossy mesh lost a reading in a partition

**Fixed.** On a mesh with a round trip of 3 s that loses a twentieth of its datagrams, a partition beside two faulty operators cost up to one reading in a thousand.

**Found by** the model of the exchange, while [the room for a mesh](../room-on-a-mesh.md) was chosen. With a round trip of 1.4 s, or with no loss, none is lost.

**Cause.** There were two. A late meter spent its 14 s on probes, whose answers came after their turns, and its last copies then met all other meters'. And one that only liars held had a single last chance, up to 1 s before the cutoff, on a path that takes 1.5 s.

**Fix.** [Where the link has room](../copies-on-a-mesh.md#what-was-kept), the first sends copies in place of probes, and sooner. The second gets more chances, and its last a second sooner. Eight cases on 48 seeds lose none of 265,000 readings, where about 38 were lost. Those seeds also chose among the variants, and random loss can never be nil.

**Test.** `nor_one_that_is_both_slow_and_lossy`, which was expected to fail.
