# A replaced anchor was not told of every interval that had no round

**Fixed.** An anchor that came back blank or with an old disk learned nothing of an interval whose log was short or could not be opened. If the node was later resumed from a snapshot, beside two liars and a partition, that interval could get a second total.

**Found by** an independent reading of [the first refill](bug-refilled-anchor-forgets.md). On real processes a node then got an old data folder and a blank anchor, sat the interval out for 25 s, and was resumed. The two totals differed by one meter's saved reading.

**Cause.** The refill named the cases in which it acted, and so missed the others:

| the anchor was not filled | since |
|---|---|
| for a log that is short, unreadable or without a round | it took any log for one whose round would do that |
| while the peers' clocks were awaited, or nobody had cleared the machine | it waited to hear of the break, as a bar would have spoilt the recovery of a lost log |
| for what a restored record had forgotten | it went only by the record's lines |
| against a resumed process, if a restarted one had filled the cell | the anchor took any write that named a later version, and the new cell's began at 1 |

**Fix.** Every 10 s the worker looks at each cell that no running round writes, unless that very moment's answer shows the anchor to have missed nothing. It adds a *demand* for a log as long as the record's line, and for [its last vote](bug-refill-bars-sound-disk.md).
A demand leaves the hash, the heads and the votes in place. So a sound log still goes on, a lost one can still be recovered, and nothing need be waited for.

No log meets the demand if the log is gone and the interval is published or older than a known break. The same holds for a cell that has refused the node, once it is seen to go back.

The anchor now takes a write that names a later version only into a blank cell. A round that finds an older cell reads it, and goes on if its disk accounts for it.

| option | why not, or why |
|---|---|
| Bar a short log too. | It mends one row of four. |
| Bar whatever has no round. | The record is often ahead of a cell that has missed nothing. After a blackout, a node whose clock was believed late would lose a sound log. |
| Begin a refilled cell at a high version. | That write replaces whatever has landed since the read, and so could undo a running clone's. |
| **A demand, written only from the stamp that was read.** | Chosen. It has the form of a vote that no disk has, so an older program sits out. |

**Tests.** `a_blank_anchor_is_told_how_long_each_log_was_that_has_no_round`, `an_anchor_that_is_replaced_after_a_restore_still_refuses_what_the_record_has_forgotten` and `a_resumed_copy_does_not_overwrite_a_cell_that_was_filled_again_though_it_names_a_later_version`. On real processes the resumed node is now refused, and so it is in the earlier case with nothing stuck. The first test has a worker that never hears of the break. No test plays the wait for the clocks itself.

A later reading suspected that a blank anchor and a restart of the node, which begin a cell's versions anew, let a resumed copy in. That is the table's last row. A write must name the hash of the content too, so an equal version is not enough either. Played on real processes, with 25 s between the restart and the resumption, the anchor stopped the copy and there was one total.

**Cost.** One read every 10 s while a cell has no round, and after a break one for each such cell. The anchor must be upgraded with its node. A round that has rejoined or recovered sits out again if its anchor goes back to the cell of the lost log.

**What is left.** A node still counts as having gone back *with* its anchor if it does so before it has run for 20 s with the new one. So does one that is restored twice, with the anchor lost between, before it has caught up and finished an interval.
A reboot erases the notes of votes. After one, a log that cannot be opened is demanded by its length alone.
