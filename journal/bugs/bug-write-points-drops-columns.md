# `--write-points` drops other columns

**Open.** `feed --write-points` rewrites the file of points without the control room's own columns. Keep those in another file.

**Found by** an independent test of the connectors against real servers.

**Cause.** `Points` keeps only its four.

**A fix to try.** Append the new rows.

**Test.** `test_new_points_leave_the_control_rooms_own_columns`, which is expected to fail.
