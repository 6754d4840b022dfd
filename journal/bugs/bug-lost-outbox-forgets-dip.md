# lost-outbox-forgets-dip: a meter that lost its outbox billed a dip's return as exact

**Fixed.** If a meter's outbox, the file `book`, was lost while a register was too low, and the register jumped back in a later period with no sample shortly before, that invoice held the jump and could be marked exact.

**How it showed.** In an attack on [the count of contradictions](bug-gap-hides-leap-in-parts.md). A doubt about the clock was forgotten in the same way until the operators were heard.

**Cause.** The falls were kept only in the outbox's record. The load profile forgets them once their stay is stated.

**Fix.** The record `spent` also holds two numbers: the shallowest fall that has not returned, and the sum of all. If it knows of more than the outbox does, each rise that may be a return is marked, as for falls that were crowded out.
A fall enters it at the next boundary, so that a sensor which flickers costs no more writes. Until then the load profile shows it, and a meter without a history now starts from the profile's last point.
A meter that has signed before also doubts its clock after such a loss, as after any boot, until the operators confirm it.

To mark without a copy would mark honest meters for good, since a return may be of any size and come at any time.
If [`book` and `spent` are both lost](bug-lost-records-forget-dip.md), or a leap has passed for the return just when the outbox is lost, the dip is still forgotten. The return is then [a sample that nothing contradicts](bug-uncontradicted-sample.md).

**Test.** `the_return_from_a_dip_is_not_stated_as_exact_though_the_outbox_was_lost` is the first reproduction. It, `nor_if_the_outbox_was_lost_in_the_interval_of_the_fall`, `nor_if_the_outbox_went_back_to_before_the_dip` and `a_lost_outbox_does_not_end_that_doubt` fail without the fix.
`a_lost_outbox_marks_no_later_week_if_no_register_has_fallen` guards the honest meter.

**Cost.** `spent` has 16 more bytes, and an older one is still read. After a register's reset they show what it had counted. About 0.9 KB of a Cortex-M0's flash, which less inlining has freed.
After a loss, a home's own rises of half a fall's depth are marked too, until they have made up for the falls.

**Attack.** It held in 600 random lives on the meter's core, in which either record was removed, damaged or rolled back up to five intervals after a dip. Losing both [broke it](bug-lost-records-forget-dip.md).
