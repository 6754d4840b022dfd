# A disk that was full for a moment ended run

**Fixed.** If the write at a boundary failed, the program exited, and gave no more readings until it was started again.

**How it showed.** An independent test of the meters filled the disk for 3 s around a close.

**Cause.** The error was passed on, though the core is built to try again with the next sample.

**Fix.** With a live source it is logged, and so is a failure to prune. If the source ends later, the exit code is 3.

**Test.** `a_write_that_fails_does_not_end_a_live_run`.

**Rerun.** The first script passes, unchanged.

**Cost.** None.
