# With a later committee file, Python dropped sound totals and called a receipt invalid

**Fixed.** With `allow_gaps`, a range across the handover lost the new epoch's totals too, and honest operators were logged as wrong.

**Found by** an independent test of the readers' fixes.

**Cause.** [The fix in Rust](bug-newest-file-stops-auditor.md) had no twin. One earlier total spoilt a whole answer.

**Fix.** Python learns from three operators when its file's epoch began. What is earlier is `Unavailable`, or a gap, and is not asked for.

**Test.** `test_a_later_file_calls_nothing_before_its_epoch_wrong_and_loses_nothing_after`.

**Cost.** None.

**Rerun.** The case that first showed it passes.
