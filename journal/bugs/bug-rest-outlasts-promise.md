# On a lossy mesh the last receipts are late

**Fixed.** On a full mesh that lost a tenth of its datagrams beside two dead operators, one meter in a thousand got its receipt later than promised. That took 376 s and more, where 310 s are allowed. No reading was lost.

**Found by** an independent test of the fixes of the exchange.

**Cause.** By reading, it comes from [the rest after each poll](bug-mesh-stays-full.md), which stays long though the link has become idle. The meters of 3acd3b40 took 211 s.

**Fix.** After a silence on a thin link, the meter rests only for a probe, and sends that. It still owes the rest for its lost poll, but takes it in proportion to the probe's round trip. So it polls again at once on an idle link, and not on a full one.

**Test.** `so_has_one_that_loses_a_tenth_of_its_datagrams`, which was expected to fail.

**Cost.** 162 bytes after each poll that is lost.
