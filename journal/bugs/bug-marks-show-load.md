# marks-show-load: a power cut or a gap made a statement show whether a home had just used 1.1 kWh

**Fixed.** Whoever cut a meter's power, or kept its samples away after an idle interval, could see in the next statement whether the home had used over 1.1 kWh in a time of its choice. Other users of the machine could see when each sample came.

**How it showed.** In an attack on [restart-hides-small-leap](bug-restart-hides-small-leap.md). Two homes used 1,001 and 1,201 Wh in one interval and the same in all, and only the second's statement was marked. That broke DB3 of [the list of promises](../../tests/promises/LIST.md).

**Cause.** That fix, and [the one for a thaw in a gap](bug-thaw-unnoticed.md), marked by the size of a rise that a sound home can give, at a moment that an attacker picks.
And anyone can see when a file in `/dev/shm` is written. Where samples come with use, their times show the load.

**Fix.** Each start without the last sample, and each gap of over an interval, marks the last interval of each stay that is still to be stated, whatever the registers have done.
Samples that come with use are kept only in a folder that no other user can enter. [A restart of the process after an idle interval](bug-idle-restart-shows-load.md) is left.

**Test.** The three tests in the meter's `starts.rs` that pass, and `samples_that_come_with_use_are_not_kept_where_other_users_can_look`, fail without the fix. `a_boot_a_gap_or_a_restart_without_the_last_sample_marks_no_later_week` guards the sound home.
`restarts_alone_mark_nothing` [has changed](../replaced-tests.md#starts-that-showed-the-load).
In 3,000 random attacks with boots, gaps, steps of the clock and restarts, a busy home and a frugal one had the same marks and lost the same readings. They left out the restart after an idle interval.

**Cost.** A sound home has its invoice marked if it boots, or has a gap, between the end of a stay and its statement. Either already marked the stay in which it fell.
So does each restart that finds no sample in memory. Each such start or gap writes the outbox once more.

**Attack.** A sound home lived four weeks with a sample each minute. A nightly pause of ten minutes inside an interval marked nothing, nor did a nightly restart with the last sample. One pause of two hours marked its week and the one that was still to be stated, and no later one.
A nightly pause of two hours marked each week, with only the 64 intervals or so that its missed boundaries and the week's end account for. **A nightly restart without the last sample marks every week,** with 8 intervals. That is the cost above, and it also falls on samples that come with use, if the program has no private folder.
Two bugs were found, and are fixed. [A rise that passed for a fall's return](bug-return-hides-thaw.md) escaped the mark. And a sample that an earlier process had left in `/dev/shm` still vouched for restarts after the samples had begun to come with use, though it was never renewed.
It is now not read where it is not written: see `a_sample_that_is_no_longer_kept_up_to_date_does_not_vouch_for_a_restart`. Keep.
