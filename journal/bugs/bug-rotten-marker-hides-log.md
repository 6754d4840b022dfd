# One flipped bit in a round's marker hid its sound log

**Fixed.** Only the names of the files in `store/rounds` are read.

**Found by** an independent test of stalls, after a review had suspected it.

**How it showed.** With a bit flipped in the newest marker, a restarted node sat the open interval out, and never pruned its whole reports. Beside two dead operators the totals waited for a whole notice, which is three hours by default.

**Cause.** The folder was opened like those whose contents matter: a damaged newest file left the index. Finding logs and pruning both go by that index.

**Fix.** It is opened unchecked. A marker that a crash tore only makes its round start as after a restart.

**Test.** `a_rotten_marker_hides_neither_a_log_nor_what_is_to_be_pruned` failed before the fix. The test that damages every kind of file had missed this, since it damages the log too. The first case now passes on real processes.

**Cost.** None.
