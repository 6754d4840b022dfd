# A node that had ever moved held calendars

**Fixed.** After a reboot, its anchor stands in for its peers if the node has used no other since it gave its voucher.

**Found by** a review of the manual's limits. It is the part of [reboot-holds-calendars](bug-reboot-holds-calendars.md) that can be fixed.

**How it showed.** A node that had ever moved, or first started late, signed no calendar after a reboot until all six peers answered, even with a sound anchor.

**Cause.** The record says that there was a move, and not whether that came before the anchor was vouched for.

**Fix.** The cell by which [an anchor vouches for intervals](../two-anchors.md) says since when the node has used no other. The voucher now repeats that time, and holds while the cell still has it and four peers know of no strange machine.

**Tests.** `an_anchor_stands_in_for_peers_of_a_node_that_moved_long_ago` was an expected failure, but gave no voucher after its move. It now does.
`an_anchors_notes_of_the_first_format_still_keep_out_a_rival` has the migration.

**Cost.** The anchor's notes of calendars have format 2. An earlier program signs no calendar beside them.
