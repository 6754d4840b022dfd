# An anchor on a disk that was seconds old was filled late

**Fixed.** If an anchor restarted on a disk that was under 10 s old, a node that served on its word could take 30 s to fill it again, where the runbook says 20 s.

**Found by** an independent reading, and then shown by a test of one worker. It was not played on real processes.

**Cause.** A machine that too few peers have cleared [outlasts a restart of its anchor](bug-anchor-restart-after-move.md), if it finds its own cell as it wrote it. That cell is written every 10 s, so later writes to others may be missing. Yet until the next renewal [the refill](bug-refill-skips-short-log.md) took the anchor for one that had missed nothing.

The other uses of that word are safe. What the anchor may lack is only what this very process has said, and it has forgotten none of that. A lost log that it recovers is an earlier process's, whose writes came before that cell's.

**Fix.** The refill does not go by a word that has outlasted a restart.

**Test.** `an_anchor_whose_disk_is_only_seconds_old_is_filled_without_delay` failed before the fix.

**Cost.** None. The same reads are made 10 s sooner.
