# Three kinds of exit code 3 still let a retry pass for a later reading

**Fixed.** A retry was signed for the next interval, whose true reading was then refused, if the first try had failed before its note was stored or had named its interval. A total had 750 Wh for 2.

**Found by** an independent test of the clients, of the fix for [submit-again-counts-twice](bug-submit-again-counts-twice.md). Reading showed a third way: the note was passed over once a clock that had been over ten minutes ahead was put right.

**Cause.** Any error ended with 3, but only some paths left [a note](../retries-of-submit.md).

**Fix.** One place decides. A command without `--interval` ends with 3 only if a note is on the disk, and else with 2. One with `--interval` is noted too. No note is passed over for being ahead of the clock.

**Test.** `only_a_try_that_has_been_noted_asks_for_a_retry`, `a_retry_that_leaves_out_the_interval_of_its_first_try_counts_once` and `a_retry_after_the_clock_has_been_put_back_is_no_new_reading` fail without the fix.

**Cost.** A wrong setting ends such a command with 2, and no longer with 3. One with `--interval` writes one more file. If that write fails too, only the very same command is a safe retry.

**Rerun.** The case that first showed it passes.
