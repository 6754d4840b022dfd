# After a blackout, one faulty operator leaves an interval without totals

**Fixed.** If all sites lost power with their anchors, each node needed all six peers to confirm its disk. One liar or absent operator was then enough to keep the open interval from its totals.

**Found by** [the last check](../the-last-check-of-the-bad-day.md#what-broke), in two of seven blackouts beside a liar, and by an independent test of d9c22dcf in two of two. There a liar forked its lane, and 113 saved readings had no total 125 s after the close. It was filed under [forgetful-anchor-waits](bug-forgetful-anchor-waits.md), whose proof does not cover it.

**Cause.** A peer that has booted may have forgotten what it witnessed, so it counted only if every peer confirmed. The forker's own lane never matched, and the boots had erased the proof of its fork.

**Fix.** [Five operators that have all booted go on](../five-cold-operators.md), if their anchors have kept their disks. A proved forker is not waited for, and peers repeat the proof.

**Tests.** `a_blackout_beside_faulty_operators_needs_nobody` in the simulator, and `five_cold_operators_go_on_five_seconds_after_they_have_met` with its neighbours. Seven mutants each take one safeguard away.

**Cost.** [A limit](bug-restored-site-passes-for-blackout.md), 5 s, and peer protocol 15. [An uneven return](bug-uneven-return-waits.md) still waits.
