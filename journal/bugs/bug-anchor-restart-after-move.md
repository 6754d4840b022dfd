# An anchor's restart stopped a node that had moved

**Fixed.** Beside two absent operators, a node that had moved or first started late served no more once its anchor restarted, however much later that was. All totals stopped.

**Found by** an independent check of the promises, on real processes.

**Cause.** A node that only four peers have noted needs the anchor's word for every interval. After a break only a cleared machine began the cell anew.

**Fix.** A process that finds the cell at the very stamp that it last wrote begins it anew too. The cell still records the break, so no later process is vouched for across it. This process alone goes on with an interval that opened during the break, since it has forgotten nothing.

**Safety.** The restarted anchor may be a copy, while the old machine runs with the original. But two running machines with two anchors were unsafe before, with the copy at the old one. An old machine that starts after the spare has stopped is in doubt by [its permit](../anchor.md#the-permit), as before.

**Test.** `beside_absent_operators_a_machine_that_has_moved_outlasts_a_restart_of_its_anchor_unless_that_forgets`. On real processes the first case now has all its totals.

**Cost.** An interval that opens during the break waits up to 10 s longer. The node [still waits](bug-forgetful-anchor-waits.md) if the anchor has lost its disk, or its own process restarts before it has seen the break.
