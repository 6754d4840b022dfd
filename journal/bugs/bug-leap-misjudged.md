# leap-misjudged: a restart forgot a leap, and a wrong second sample was believed

**Fixed.** If the program restarted after an impossible leap, the leap went into that interval's reading. If a device's second sample was too high, the meter lost three readings where it had lost one.

**How it showed.** Both were found beside [impossible-leap](bug-impossible-leap.md).

**Cause.** The leap was noted only in memory. And the first sample was dropped at once, so the third could not show that the second had been the wrong one.

**Fix.** A leap is stored as a doubt about the interval under way. The first sample is kept for one more, to explain a fall.

**Test.** `a_restart_does_not_forget_a_leap` and `a_second_sample_that_is_too_high_costs_one_reading_and_is_not_billed`. Both were seen to fail without the fix.

**Cost.** One more write in an interval with a leap. A wrong second sample still has two intervals stated as unmetered.

**Attack.** The reading is safe, but [the leap was billed as exact](bug-seen-leap-billed-as-exact.md). That is fixed.
