# A damaged anchor passed for one that has kept its disk

**Fixed.** If a node alone was restored, and its anchor restarted on a damaged file, two liars and two rebooted peers could free it. They then signed a total without 70 saved readings. This came with [the count of five](../five-cold-operators.md), and was in no version that was handed out.

**Found by** an independent attack on that change, on real processes, with one flipped bit.

**Cause.** An anchor goes on with the sound beginning of a damaged file, and kept its store's name. That beginning had the cell which says since when the disk has been kept, and not the interval's. The design had only thought of an anchor that is blank or restored.

**Fix.** A damaged store takes a new name. An anchor of an earlier version does not, so a node also begins that time anew whenever a new run of its anchor says that it has been damaged.

**Around an upgrade.** A second attack removed `cells.damaged` before the restored node started, and lost the 70 readings in two more ways.

- The sound beginning ended in an earlier node's cell, which names no store, and was taken to fit any. Such a cell now counts as kept only while its run lasts. A unit test has that, and the attack's script was not played again.
- The anchor was still of d9c22dcf, and so kept its name. A node cannot tell that, so **the changelog has anchors upgraded and restarted before their nodes.** Beside an anchor that is left behind, this way is still there, and has no test.

We looked for other ways to lose writes under one name. Damage in the very last write can pass for a crash, if the power fails before the file's header follows. That loses one write, and a restored node is still refused unless it went back just that far.

**Tests.** `nor_does_one_whose_anchor_is_damaged` plays both versions in the simulator. `a_damaged_file_is_kept_and_its_sound_part_is_used` now demands the new name.

**Cost.** After a blackout that damages an anchor's file, its node needs all six peers for the intervals that were open. The same holds after every blackout until `cells.damaged` is removed, and after one that falls before an upgraded node has first reached its anchor.
