# A jump of over 12 hours into the first interval is followed

**Open.** If five clocks jump from over 12 hours before a deployment's first interval to within 2 minutes after its first cutoff, the nodes follow until the clocks are mended, and may sign the first intervals early and empty. So do five that restart during a shorter jump into the first interval.

**Found by** the fix of [jump-before-first-interval](bug-jump-before-first-interval.md), of which it is what is left. It was not played on real processes.

**Cause.** It looks just like the correction of clocks that were never set. A jump that ends a little sooner is followed too, and does the same harm if it lasts until that cutoff.

**A fix to try.** Make such a correction hold for 15 minutes too. A committee whose clocks were all unset would then be late with its first totals, and `a_clock_that_was_behind_before_the_first_interval_is_corrected_at_once` demands that it is not.

**Test.** `so_is_one_from_a_day_before_it` is expected to fail.
