# register-dip: a register that read too low for a moment was signed all over again

**Fixed.** A sensor that showed 0 for one second made a signed total of -19,421 Wh, where the homes had used 5,040.

**How it showed.** With seven real nodes, one home read a stand-in for Home Assistant whose export sensor showed 0 two seconds into an interval.

**Cause.** The recorder started anew from the fallen sample, so the register's return looked like energy.

**Fix.** The core's `RegisterHistory` remembers the level from which a register fell, with the outbox, and so across a reboot. A fall costs its interval, and so does a return to that level.
In between the register is in doubt, and gives no reading. It is believed again once it has risen in two intervals, or after 96, so that no stored value silences a meter for good. The class plays no part.
A leap is the twin of a dip. Where samples come often, a reading now waits for the next one, and is withdrawn if that is lower. [What nothing contradicts](bug-uncontradicted-sample.md) is left.

**Test.** `a_register_that_dips_for_a_second_gives_no_wrong_reading`, `a_register_that_stays_down_gives_no_reading_until_it_is_back_even_across_reboots`,
`a_reading_waits_for_the_next_sample_and_is_not_sent_if_that_shows_a_leap` and `in_random_lives_each_reading_and_each_figure_is_right_or_missing_or_marked` all failed without the fix.
The last plays 100 lives of 16 days, and `the_same_in_the_lives_of_real_homes` 134 more. With the real nodes, that home now gives no reading for the interval, and the totals beside it are exact.

**Attack.** Three other roads gave a wrong reading, and are now closed. Each test failed before its fix.
A sum that lacked one tariff counted past its old level, so the fall was forgotten, and the return was signed as 2,695 Wh for 251: `a_register_that_comes_back_after_it_has_counted_past_its_old_level_gives_no_wrong_reading`.
A return in two parts was signed as 9,251 Wh: `a_register_that_comes_back_in_parts_gives_no_wrong_reading`. A fall is now kept until the register jumps by half its depth and is at its old level, and no such jump is energy.
A reading that was withdrawn while on its way was still sent again, and saved: `a_reading_that_is_withdrawn_on_its_way_is_not_sent_again_while_it_could_count`. The sources for Home Assistant and CSV were only read.
These changes were then read, and not run. Each jump either ends a fall or is half of the way back, so no fall silences a meter for good.
An attack on privacy found that the wait for the next sample [showed a home's load](bug-send-time-shows-load.md). By reading, the silence after a fall shows when a register passes its old level, but nobody outside the home can cause a fall.

**Cost.** A register that was reset costs three intervals, or 96 if it never moves again. A reading leaves one sample later than before, if the meter's own moment comes sooner than that.
With telegrams every 10 s it leaves 10 to 30 s after the close, where it was 0 to 30, and such a fleet's peak is about three times as high. The outbox record grows by 41 bytes, and by 27 for each of up to four falls.
It still reads the earlier form. An earlier version takes the new form for damage, and repairs it from `spent`.
A fall that never comes back can cost up to three more intervals, in which the home truly used half its depth between two samples.
