# Rows that are given again could pass for a register that fell

**Fixed.** If a meter's input started again with rows from up to `--tolerance` before the last boundary, the interval under way got no reading.

**Found by** an independent test of the meters. After each close a script gave `run --csv` that interval's rows, all true and in order. Where the pieces began 4 to 28 s early, only the first was saved, and 17 of 17 later ones were lost with "the meter was replaced, or its registers went backwards". Behind `tail -F`, which repeats ten rows, a restart 3 or 7 s after a close cost the interval under way, 4 times of 4. Nothing wrong is signed.

**Cause.** The recorder takes a sample for a replay only if it is more than the tolerance older than the mark. One that is less old, with its rightly lower register, is an unexplained fall. `place` tests for that before it allows for a slightly earlier time, and so spoils the boundary.

**Fix.** A sample from within the tolerance before the one that it would be compared with is dropped before its values are looked at, unless its uptime shows that the clock was set back. To drop all older ones would silence a meter for a day after its clock had been a day ahead.

**Test.** `rows_that_are_given_again_after_a_restart_cost_no_later_interval` was the expected failure.

**Cost.** None.
