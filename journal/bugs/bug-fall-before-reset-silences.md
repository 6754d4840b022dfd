# fall-before-reset-silences: a fall before a reset costs readings until the old level is reached

**Fixed.** If a register fell by 500 Wh or more and was later reset under the same serial number, each rise of half that first fall between two samples cost its reading, until the register was back at its old level. With one sample in each interval that could be most readings.

**How it showed.** In an attack on [lost-dip-returns-as-reading](bug-lost-dip-returns-as-reading.md), which is not its cause. After a dip of 600 Wh and a reset, a home with one sample in each interval lost over 540 of each week's 672 readings. With one in each minute it lost 2 in all.
A fall of 1 Wh just before a reset cost every reading, at that pace too. That part is fixed.

**Cause.** The watch for a fall's return ends only at a jump that reaches its old level, which the reset has put out of reach.

**Tried.** A fall of under 500 Wh now ends its watch at any jump, once the register is believed again. It moves a figure no more than rounding does.
That was not built for deeper falls. A home's use, or a part of another return, would end their watch, and the true return could then be billed as exact. A missing reading is the lesser harm.

**Attack.** Someone else played 31,653 short random lives in the meter's core, with and without the mends of this entry, of [idle-restart-shows-load](bug-idle-restart-shows-load.md) and of [return-hides-thaw](bug-return-hides-thaw.md). Each had up to four dips or resets, and 1 to 15 samples in an interval.
The mends gave 2,927 more readings. In 138 lives, the reading that was most too high was worse than before. In a second run of 16,963 such lives that was 74, and in 8 of those the error was over 500 Wh.
**So the cost can be over 500 Wh.** By reading, a dip seems shallower by what the home used in that step, two returns can share an interval, and the old watch also caught a part of a deep dip's return by chance. The worst was 3 kWh, with one sample in each interval.
That is [a sample that nothing contradicts](bug-uncontradicted-sample.md). No statement was wrong and exact in the 479 long lives of return-hides-thaw. Keep, since the old code could silence a meter for good.

**Fix.** A fall to an eighth of the level or less is taken for a reset once the register has risen in two intervals. The watch for each earlier fall then rests, until the reset turns out to be a dip and returns, or the register has counted up to that fall's bottom.
No state was added: the falls are kept by depth, so a reset comes before those that it has put out of reach. Half of the level was not taken as the mark, since one tariff of two that drops out of a sum falls that far.

**Test.** `nor_does_a_larger_one_where_samples_are_far_apart` was the expected failure. `the_watch_for_a_fall_resumes_once_a_later_one_that_looked_like_a_reset_returns` guards the other side.

**Cost.** If a tariff that holds over seven eighths of a sum is missing for two intervals, and an earlier dip returns meanwhile, that return is taken for energy. The return from a fall of under 500 Wh can be too, if another rise has passed for it.
