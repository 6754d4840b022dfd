# Two empty lines for each sign of life silenced a meter

**Fixed.** With intervals of a minute, a script that wrote each sign as two empty lines never had a reading.

**Found by** an independent check of the meter's fixes. It came with the fix for [pause-signs-stale-row](bug-pause-signs-stale-row.md).

**Cause.** The pace was the last gap between signs, which was 0, so each pair passed for a new hold-up.

**Fix.** Up to three lines that come together are one sign. More still pass for a backlog.

**Cost.** None is new. A hold-up at a close still costs the two signs after it, which at one minute can cost the next reading.

**Test.** `a_sign_that_is_several_empty_lines_counts_as_one` fails without the fix.
