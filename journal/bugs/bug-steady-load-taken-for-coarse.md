# A register that moved by the same each minute was taken for coarse

**Fixed.** Among faster telegrams, equal movements once a minute counted as evidence of a coarse step. A sound meter then gave no readings until its load changed.

**How it showed.** A test of the steady pace met it at exactly 2,520 W.

**Cause.** Each movement differed from the standstill just before it.

**Fix.** A movement is evidence only if it differs from the last in its size, or in the number of samples that it took. Passing over the standstills altogether would never have found a coarse register whose every movement is one step.

**Test.** `one_that_is_updated_every_minute_is_read_under_any_load` now has 2,520 W, and fails without the fix.

**Rerun.** That test is the first case.

**Cost.** A coarse register with an odd offset is not found while its load is exactly steady. The record keeps its size, and an older one opens with its step and its count.
