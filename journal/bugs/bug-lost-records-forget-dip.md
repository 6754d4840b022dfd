# lost-records-forget-dip: a meter that has lost both its records bills a dip's return as exact

**Fixed.** If a meter lost both `book` and `spent` while a register was too low, and the register jumped back in a later period, that invoice held the jump and was called exact.

**How it showed.** It is what is left of [lost-outbox-forgets-dip](bug-lost-outbox-forgets-dip.md). On the meter's core, with one sample in each interval, 692 kWh were stated for 672, with no mark.

**Cause.** Only those two records hold the falls. The load profile forgets them once their stay is stated.

**Tried.** On Linux, the copy of `spent` in the machine's memory had the falls too, but only its intervals were taken over. Now its falls are, which mends the case without a reboot.
A Linux meter that has lost its history now also reads the falls from the points of the load profile that have not been stated, which mends the first reproduction. The Cortex-M0 has too little flash left, so firmware does not.
A further copy in storage was not built. It would be lost with the folder or the flash, and the meter then has the very samples of a new one whose home used that much.
To mark without a copy would mark sound homes for good, since a return may be of any size and come at any time.

**Test.** `the_return_from_a_dip_is_not_stated_as_exact_though_both_records_were_lost_after_its_week_was_stated` fails without the fix below. `a_meter_whose_records_are_wiped_still_watches_for_a_dips_return` and
`the_return_from_a_dip_is_not_stated_as_exact_though_both_records_were_lost` fail without the parts that are mended. `lost_records_mark_a_later_week_only_if_a_register_is_still_too_low` guards against needless marks.

**Cost.** A start on Linux reads the records twice more, and the copy once more. After a loss it reads the load profile twice more.

**Attack.** Taking the falls over wrote the copy anew, with the intervals that the wipe had just given up by the clock. If that was ahead and a register had ever been reset, a second wipe no longer cured it, and the meter stayed silent.
The copy is now left alone there. `a_second_wipe_takes_back_what_the_first_gave_up_though_a_register_has_fallen` fails without that.

A second attack broke that. A start after a restore or a wipe may just have written the copy anew, without the falls. A second loss before the next reading then forgot the dip.
So the copy is left alone only if it is unchanged. `a_meter_that_is_restored_twice_in_a_row_still_watches_for_a_dips_return` fails without that.
All 2,401 sequences of four steps were tried, where a step is a reading or one of six kinds of wipe, restore or damage. The dip was forgotten in 123, and now is in none. No interval was signed twice.
In 197, a last wipe did not take back what a clock that was ahead had given up. They are the same 197 as before the falls were taken over. Keep.

A third attack played 900 lives of three weeks in a real folder, with up to three dips and three wipes, restores or damaged records, and judged each statement. It left out the loss of both records after a boot with no new copy.
Eight had a wrong statement with no mark. Four were [older-outbox-hides-dip](bug-older-outbox-hides-dip.md), and three [deeper-return-hides-lost-dip](bug-deeper-return-hides-lost-dip.md). Both are fixed.
One is left. Its register fell in the very sample after a restore, by less than the home had used since the backup, so no fall was seen. That dip's return then passed for another's: see [uncontradicted-sample](bug-uncontradicted-sample.md).
A start that failed [spoilt the copy](bug-failed-start-spoils-copy.md). That is fixed too, and its fix has replaced both rules above for leaving the copy alone.

Reading the falls from the load profile held in the 120 lives of [a fourth attack](bug-restart-hides-small-leap.md), and its test fails if that is taken out. But [a return still gave a reading](bug-lost-dip-returns-as-reading.md). Keep.

**Fix.** It stood as a limit for a while, until a review of the known issues counted it as a wrong answer. The two records of statements now hold the falls too, and a history that is older than the last statement takes them over, in firmware as well.
For a folder that is lost or restored whole, the office is the last copy. A statement has two bits: that a fall is open, and that the meter knows its last statement to have said so. If one has the first and the next lacks the second, the fall was forgotten.
A bit for "my history is lost" would have been set by every new meter. These two are clear in a sound meter's statements, whose bytes are unchanged. `statements_show_the_office_that_a_fall_was_forgotten_with_all_the_records` fails without them.
The office learns that a register has fallen, though not when or how far. A fall that comes after the last statement, and is lost with the whole folder, leaves no trace anywhere, which [is open](bug-lost-folder-forgets-dip.md).
The office [marks invoices from then on](../displays.md#forgotten-falls), until the display is read.
