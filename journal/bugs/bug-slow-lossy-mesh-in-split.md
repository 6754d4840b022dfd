# A slow and lossy mesh can lose a reading in a partition

**Open.** On a mesh with a round trip of 3 s that loses a twentieth of its datagrams, a partition beside two faulty operators costs up to one reading in a thousand. Its meter is told `late`.

**Found by** the model of the exchange, while [the room for a mesh](../room-on-a-mesh.md) was chosen. With a round trip of 1.4 s, or with no loss, none is lost.

**Cause.** It was not traced. A quarter more room does not cure it. The last meters have 14 s in which to reach three operators in turn, so one lost datagram may be too many.

**A fix to try.** Begin the last resort earlier by the round trip, or let `gridsum mesh` take the round trip and lengthen the 14 s.

**Test.** `nor_one_that_is_both_slow_and_lossy` is expected to fail.
