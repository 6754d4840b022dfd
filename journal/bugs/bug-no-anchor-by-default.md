# A scripted ceremony set up a node with no anchor, and only warned

**Fixed.** An operator's first `ceremony join` or `ceremony finish` stops unless it has `--anchor HOST` or `--no-anchor`, at a terminal or not.

**Found by** a review of the journal's own admissions against the promises. [The anchor's entry](../anchor-service.md) had chosen the warning, so that scripts would keep running.

**How it showed.** The script exited with 0, and the node ran. Beside two liars, [a resumed snapshot](bug-memory-snapshot.md), [three restores](bug-booted-together.md) or [an early spare](bug-early-spare.md) then give two totals, though nobody had chosen that risk.

**Cause.** `join` insisted only if its input was a terminal. `finish`, which ends a ceremony by files, never did, even at a terminal.

**Fix.** The one function that notes the choice also demands it, before anything is written. Later ceremonies keep the choice, and a party that is no operator needs none.

**Not done.** A node whose settings say nothing still starts, with an alert, since it may have been set up before there were anchors. One that declines an anchor does not look at a hypervisor's generation id.

**Test.** `each_operator_names_an_anchor_or_declines_one_and_a_script_that_does_neither_is_stopped` failed before the fix.

**Cost.** Scripts need one more option.
