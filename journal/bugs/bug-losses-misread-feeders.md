# A district's losses rested on a misread number, or lacked a feeder that was left out

**Fixed.** A doubtful number is refused, and no district gets a figure if a refused row may be its own.

**Found by** an independent test of the billing office.

**How it showed.** Feeders of `87,5` and `1.113` kWh gave 88.6 between tabs. Between semicolons the row was refused, and the figure was the other feeder's alone.

**Cause.** [The same rule for marks](bug-spot-thousands-between-tabs.md). And a feeder was noted only once its row had been read.

**Fix.** A refused row counts against the district that one of its cells names, or that its name is a slip for. If it names none, it counts against all. A word such as `NULL` is refused in every column that the office reads.

**Test.** `no_loss_rests_on_a_doubtful_number_or_lacks_a_row_that_was_left_out` fails on the earlier program. Its script passes, with `GRIDSUM_ACCEPT_ONE_DISK` set, since it has one disk.

**Cost.** A row that is given twice also withholds its district's figure.
