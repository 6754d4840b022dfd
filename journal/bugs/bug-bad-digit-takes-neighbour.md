# A damaged digit without a checksum costs a sound telegram too

**Open.** With neither checksums nor parity bits, a damaged digit also costs the sound telegram beside it, and so a reading or two if a dongle passes on only one in 20 or 30 s. Have the dongle pass on every telegram.

**How it showed.** An independent test of the clients saw it once at each pace, beside [slow-dongle-loses-intervals](bug-slow-dongle-loses-intervals.md).

**Cause.** Of two telegrams that contradict each other, either may be the wrong one.

**Tried.** Nothing was built. A further telegram often shows which it is, but at that pace it comes after the cutoff.

**Test.** `a_damaged_digit_costs_only_its_own_telegram` is expected to fail.
