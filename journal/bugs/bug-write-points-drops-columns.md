# `--write-points` drops other columns

**Fixed.** `feed --write-points` rewrote the file of points without the control room's own columns.

**Found by** an independent test of the connectors against real servers.

**Cause.** `Points` keeps only its four.

**Fix.** It keeps every cell, and adds the new rows last.

**Test.** `test_new_points_leave_the_control_rooms_own_columns`, which was an expected failure.

**Cost.** Rows are no longer sorted by address.

**Rerun.** The case that first showed it passes.
