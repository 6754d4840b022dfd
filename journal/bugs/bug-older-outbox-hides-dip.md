# older-outbox-hides-dip: an outbox that went back into a deeper dip hid a later one

**Fixed.** If a meter's outbox went back to a time when a register was too low, and the register had since returned and fallen again by less, the second return could be billed as exact.

**How it showed.** In an attack on [the copy in memory](bug-lost-records-forget-dip.md), in 4 of 900 random lives. One record that is rolled back is enough. The test's meter stated 681 kWh for 672, with no mark.

**Cause.** The falls in `spent`, or in its copy, were taken over only if their sum was larger than the outbox's. But a smaller sum can be the newer one.

**Fix.** They are taken over whenever they differ from the outbox's. Of two sums the larger is kept, and of two depths the shallower.

**Test.** `the_return_from_a_dip_is_not_stated_as_exact_though_the_outbox_went_back_into_a_deeper_one` fails without the fix.

**Cost.** If the power is cut between the two writes just as a further fall is noted, the earlier falls are watched twice, which can mark a later stay.
With [the next fix](bug-deeper-return-hides-lost-dip.md), 1,071 statements of those lives were exact where 1,078 had been, and the two take 168 bytes of a Cortex-M0's flash. No record changes its form.

**Attack.** It held in the 120 random lives of [the attack on the leap at a restart](bug-restart-hides-small-leap.md), which had one dip at most. Two dips were not played again. By reading, taking the same copy over twice adds nothing to the sum. Keep.
