# With intervals of a minute, a sample that was too early to count took the place of one that would have

**Fixed.** With a cutoff of 20 s, a dongle that sent every 30 s in a bad phase had every reading rejected as late.

**Found by** an independent test of the clients.

**Cause.** After 15 s the meter stopped waiting, and took the last sample within the tolerance of 30 s. But a reading is dated only if it ends at most 10 s before the close.

**Fix.** The wait does not end for a sample that cannot be dated. For one within 2 s of that bound, it lasts until just before the cutoff.

The same test had a meter whose own clock was 26 s slow. Its telegram for the close comes after the cutoff, and looks like one that was held up. It now counts only if one from the last 10 s before the close comes in time. Give `--clock host` there.

**Test.** `a_sample_that_is_too_early_to_count_does_not_take_the_place_of_one_that_comes_in_time` fails without the fix.

**Cost.** None where the tolerance is under a tenth of the interval, as at a quarter hour.
