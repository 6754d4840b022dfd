# The recommended committee file stopped auditors and feeds

**Fixed.** With the file of `gridsum history --newest-committee`, around a rotation, `totals` and `audit` called sound totals FAILED for three hours. An auditor that began early in the new epoch audited 0 of 15 intervals, and a feed gave 0 of 15 while it said `ready`.

**Found by** an independent test of the readers.

**Cause.** The command printed a committee that was adopted and not yet in charge. Totals of an epoch before the file's were `Failure::Wrong`, and both followers asked for the first such interval without end.

**Fix.**

- The command prints the committee that is in charge.
- Files that were printed early work too. If three of the file's own operators say that its time has not come, Rust and Python believe the committee that it names as the one before.
- Totals of an epoch that had ended are `Failure::Earlier`, with exit 3, and so is such a bundle. The auditor passes over them, which leaves a gap in `--month`. The feed keeps them owed, and sends them once it has an older file.
- A feed that cannot catch up is not `ready`.

**Later,** readers learnt to [verify earlier epochs too](bug-new-authorities-hide-old-totals.md).

**Test.** `the_file_of_a_committee_that_is_not_in_charge_yet_verifies_the_present_totals`, `a_retired_committees_totals_are_neither_believed_nor_called_wrong_whatever_two_liars_say` and `test_a_later_file_verifies_totals_only_of_a_committee_that_is_still_in_charge`. Each fails without the fix.

**Cost.** A reader whose file is the newest asks each operator one more question, once.

**Rerun.** The first case waits for the command to print an early file, which it no longer does. A copy that takes that file from the old program, and gives the ceremony `--no-anchor`, passes.
