# A dated line that stayed in the file hid its meter's later line

**Fixed.** After a dated line had come to hold, `roster sync` passed over a new device, a move or a removal on the meter's undated line, and exited with 0.

**Found by** an independent test of the operators' tools.

**Cause.** The undated line was taken for history, though the history had never had it.

**Fix.** Such a line is named, with exit 1, unless it has held or has a former key. A removal beside a return is named once the return's date has passed. Nothing is handed in, since the file does not say which line is the newer.

**Test.** `an_undated_line_that_never_held_is_named_beside_a_dated_one_that_does` and `a_dated_line_that_was_adopted_hides_no_removal_and_no_new_date`.

**Cost.** After a vacancy, the line that removed the meter must be deleted.

**Rerun.** The case that first showed it passes.
