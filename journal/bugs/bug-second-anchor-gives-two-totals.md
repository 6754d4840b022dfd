# An earlier anchor vouched for a node whose spare had served with another

**Fixed.** An anchor stands in for the fifth peer only beside four that knew of no strange machine, and a change of anchor counts as a move.

**Found by** [an attack on the anchor](../attacking-the-anchor.md), in the simulator. It was first written down as a limit.

**How it showed.** An operator served from a spare with its own anchor. It then moved again, with its first files and its first anchor, which had run on. Beside two liars and a partition the interval got two totals. With no anchor at all the node sat out.

**Cause.** Five peers had noted the spare, so one honest peer of any four knew of it. But a machine that has moved claimed its own life at once, and that peer overwrote what it knew before it answered.

**Fix.** [Three rules](../two-anchors.md): a peer's note that replaced a strange life does not count towards the four; the anchor must name the record's latest life; and another address of the anchor is a move.

**Not covered.** Two anchors behind one address, between which a machine is switched without a boot, look like one anchor that has gone back in time.

**Tests.** `a_second_move_with_the_first_files_is_safe_whichever_anchor_the_spare_had` is the first case, and failed in all four seeds before the fix.
`another_anchor_counts_as_a_move_and_the_earlier_ones_life_is_then_out_of_date` has the other two rules, whose attacks were found by reading.

**Cost.** A node that names, changes or declines an anchor needs five peers once, and again when the members change. A claim takes one more round trip. A reboot waits if two operators are absent and a third names a strange life.
