# Nothing was pruned after a stuck interval

**Fixed.** Retention counts back from the first interval that later ones still wait for, and spares those that are stuck.

**Found by** reading, after an independent test of stalls had suspected that a round which cannot be retired fills the disk. It was not played until a real disk was full.

**How it showed.** A worker that had gone on past a stuck interval kept the lists and stubs of all later ones, which take 212 bytes a reading.

**Cause.** Retention counted back from the first unpublished interval. Before [abstentions](../abstentions.md), only a notice of totals could follow that. For a stuck round whose interval is published, [the fault was mended earlier](bug-countersigned-slice-lost.md).

**Fix.** `Archive::retention_end` passes the intervals in which a quorum has abstained. Nothing of an unpublished interval is too old.

**Test.** `what_is_published_after_a_stuck_interval_is_pruned_in_its_time` fails without the fix.

**Cost.** None.
