# power-cut-keeps-false-intervals: a power cut kept a meter from taking back what retired keys had spent

**Fixed.** A meter that three retired keys had led years ahead stayed silent after the true handover, if its power had once failed between the writes of its two records.

**How it showed.** On the meter's core, in an attack on [retired-keys-date-reading](bug-retired-keys-date-reading.md). The cut could come while the false intervals were spent, or as the handover took them back. A write that failed did the same.

**Cause.** Only the outbox said for which epoch the spent intervals had been signed. Whenever the second record differed from it, all that either held was taken to be signed for any epoch.

**Fix.** The second record says so too. One from before the outbox's last handover is passed over, since the outbox knew all that it holds. Any other is added, with what it says of the epochs.

**Test.** `no_power_cut_keeps_what_retired_keys_have_spent` failed without the fix. `a_handover_that_is_followed_again_takes_back_no_interval_that_was_signed_for_its_epoch` still guards the other side.

**Cost.** The record is 13 bytes longer, and is written once more at a handover. Records of earlier versions are still read.

**Attack.** Only read, and no second signature was found. A record is passed over only beside an outbox that was written after it. By reading, an outbox that is rolled back to before the handover keeps its false intervals, as it did before the fix. That costs readings and shows none.
