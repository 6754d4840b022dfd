# frozen-across-downtime: a thaw just after a missed boundary leaves the earlier week unmarked

**Fixed.** If a reader froze over a week's end, the meter's program was down across a later boundary, and the reader thawed at the program's second sample, the first week's invoice was too low and was called exact.

**How it showed.** It was left by [unseen-leap-billed-as-exact](bug-unseen-leap-billed-as-exact.md), and was found by reading the code. A night band of 193 kWh was stated as 188, with no mark.
No invoice is wrong and unmarked if the thaw comes one sample sooner or later, or if no boundary was missed.

**Cause.** The first sample comes in the middle of a later interval, so `IntervalRecorder::place` drops the mark as a gap. A new process has no `before_last` either.
So at the second sample `has_thawed` has nothing to show that the register stood still. The leap marks its own interval, but does not count against the earlier points.

**Fix.** `has_thawed` takes a leap for a thaw if it has no earlier sample to judge by.

**Test.** `a_register_that_thaws_just_after_a_missed_boundary_marks_both_weeks`, which fails without the fix. It first checks the three neighbouring cases.

**Cost.** Any leap from such a sample marks the stays that are still to be stated.

**Attack.** Four neighbouring cases were run, and each gave a wrong invoice that was called exact: [thaw-unnoticed](bug-thaw-unnoticed.md). After that fix, 600 random lives of a thaw beside outages and restarts were run, as told there.
