# Rows that are given again can pass for a register that fell

**Open.** If a meter's input starts again with rows from up to `--tolerance` before the last boundary, the interval under way gets no reading.

**Found by** an independent test of the meters. After each close a script gave `run --csv` that interval's rows, all true and in order. Where the pieces began 4 to 28 s early, only the first was saved, and 17 of 17 later ones were lost with "the meter was replaced, or its registers went backwards". Behind `tail -F`, which repeats ten rows, a restart 3 or 7 s after a close cost the interval under way, 4 times of 4. Nothing wrong is signed.

**Cause.** The recorder takes a sample for a replay only if it is more than the tolerance older than the mark. One that is less old, with its rightly lower register, is an unexplained fall. `place` tests for that before it allows for a slightly earlier time, and so spoils the boundary.

**Meanwhile.** Give the whole growing file, or pieces that begin at the boundary or more than the tolerance before it. Use `tail -n 0 -F`.

**Test.** `rows_that_are_given_again_after_a_restart_cost_no_later_interval` is expected to fail.
