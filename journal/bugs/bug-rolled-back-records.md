# rolled-back-records: a meter whose folder was restored could sign twice

**Fixed.** If a meter's folder was restored from a backup, even with no reboot, it could sign a second reading for an interval.

**How it showed.** It is what is left of [wiped-records](bug-wiped-records.md).

**Cause.** Nothing outside the folder knew what had been signed.

**Fix.** Each write of `spent` is copied to `RUNTIME_DIRECTORY`, or else to `/dev/shm`, which no backup of the folder holds. A process that opens the folder adds what that copy says has been spent.
[A restore across a boot](bug-restored-meter-signs-twice.md) is left.

**Test.** `a_meter_whose_records_are_rolled_back_signs_no_second_reading` was the expected failure. The test of the answer `conflict` now moves the folder as well as rolling it back.

**Cost.** One small file in memory for each folder, until the next boot. The unit has a `RuntimeDirectory`.

**Attack.** It showed [two faults of the copy](bug-spent-copy-misread.md), which are fixed. `a_new_folder_takes_over_nothing_from_an_earlier_one_of_its_name_and_key` shows that a second demo or test is not hurt by the first one's copy:
its name rests on the folder's path, and `init` writes it anew. A user who fills `/dev/shm` can keep the copy from being written, but not the meter from working. The unit does not use that place.
