# A log that was lost before its cell was first written could not be recovered

**Fixed.** If a node lost its disk just after a round's first write, and before its anchor had heard of that round, `gridsum rejoin` said that the anchor could not vouch. Beside two absent operators the interval then needed `--accept-risk`.

**Found by** reading, while [a failure of the wiped node's test](../anchor-tails.md#one-failure-in-108) was explained.

**Cause.** The record and the cell are written side by side. The record demanded a log, and the recovery took a cell that did not exist for one that it could not read.

**Fix.** An anchor that vouches, and has no cell for an interval above its floor, shows that nothing has left the node. That already ended a sitting out on suspicion, and is now an empty log to recover from.

**Test.** `a_log_that_was_lost_before_its_cell_was_first_written_is_recovered`.

**Cost.** None.
