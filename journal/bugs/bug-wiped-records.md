# wiped-records: a meter whose records were gone signed twice

**Fixed.** If `book` and `spent` were both removed, or only the key was restored, `gridsum-meter` could sign a second reading for an interval.

**How it showed.** With real nodes, both files were removed after a reading was saved. A second reading was signed, and got `conflict`. The first counted once.

**Cause.** `Home::open` took a folder with a key and no records for a new meter's.

**Fix.** `init` writes the records with the key. A key without them gives up every interval that has opened, as in the firmware, and every one up to its newest receipt, in case the clock has not been set. [A restore across a boot](bug-restored-meter-signs-twice.md) is left.

**Test.** `a_meter_whose_records_are_wiped_signs_no_second_reading`, which was the expected failure, and `a_wiped_meter_whose_clock_is_behind_gives_up_the_intervals_of_its_receipts`.
Two tests of folders without records now remove them first, and the test of the answer `conflict` rolls them back where it removed them.

The first reproduction now exits with 0.

**Cost.** Such a meter loses the open interval. If its clock is ahead just then, it is silent until that date, or until the two files are removed again.

**Attack.** Only read, with its tests run. A crash between the key and its records is taken for a wipe, and new records leave the statements and the profile alone.
A meter that has lost its receipts too, and whose clock is behind, cannot know what it signed. That is [a rollback](bug-restored-meter-signs-twice.md) to its first day.
