# retired-keys-date-reading: what three retired keys had dated stayed dated after the handover

**Fixed.** Whoever had three signing keys of a meter's last known committee, set its clock and kept the handover from it for a while, could have a quiet interval signed as a later one for the true committee, or silence the meter for years.

**How it showed.** On the meter's core, in an attack on [equal-readings-show](bug-equal-readings-show.md). Three keys of epoch 0 said that all time had passed. A reading of 900 Wh, taken an hour early, left for epoch 1 once the handover was let through.
After one such reading in each of ten years, the meter followed the true handover under a right clock and sent nothing. Intervals over a year ahead were still refused. With two keys it was counted again.
It takes fewer keys than [a false committee](bug-rival-handover-on-the-only-route.md) does.

**Cause.** A handover voids the floor, but not what the floor has done. Readings stay `Waiting`, and are signed again for the new committee. And `note_come` has taken the far intervals for ones that have come, so the gaps before them are joined.

**Fix.** A reading that has been dated keeps its uptime, and the epoch that the meter knew then. If its interval turns out to be a later epoch's, it is signed for that only once it has been dated again.

At a handover the meter also takes back the spent intervals of the new epoch, but for those whose readings it still keeps. Their reports were for a committee that was not in charge, so none can count.
A report's nonce and signature rest on its epoch. So a later one for the right epoch is no proof against the meter, and does not show whether the readings are equal.
The outbox notes the latest epoch that it may have signed for, so following a handover a second time takes nothing back. Nor is anything taken back that formatting gave up, or that only a copy of the record knew of.

What retired keys have dated can still be signed for the retired committee, before the handover is heard of. No total counts that.

**Test.** `what_retired_keys_have_dated_is_not_signed_for_the_next_committee` and `retired_keys_do_not_silence_a_meter_that_has_followed_the_handover_since` were the expected failures.
`a_handover_that_is_followed_again_takes_back_no_interval_that_was_signed_for_its_epoch` and `a_reading_that_must_be_dated_again_after_a_handover_is_on_time` guard the other side.

**Cost.** The outbox is 13 bytes longer, and each dated reading that waits 13 to 21. It is written once more at a handover. A meter that is surprised by one needs a round trip for the time before it sends again, and loses a reading from before its last boot.
Each interval whose false reading is still kept at the handover is lost when it comes. `submit` without `--interval` no longer fetches a lost receipt, since three retired keys can forge a rejection too.

**Attack.** [A power cut between two writes](bug-power-cut-keeps-false-intervals.md) still silenced the meter, and is fixed. By reading, the file `floor` is void after a handover, and two reports for different epochs are no proof against the meter.
