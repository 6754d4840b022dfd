# A second reboot stalled an interval, though the anchor had stayed up

**Fixed.** A boot that never wrote to its anchor no longer keeps that from vouching.

**Found by** an independent test of the fix of [second-anchor-gives-two-totals](bug-second-anchor-gives-two-totals.md), which caused it.

**How it showed.** Two operators were dead. A third rebooted without its route to the anchor, and rebooted again. It sat out the open intervals, which got no totals.

**Cause.** The anchor had to name the life of this boot or of the last. A boot began its life once four peers had answered, whether or not it had reached the anchor.

**Fix.** A boot begins its life only once it has read its anchor, and meanwhile clears no round and approves no calendar. It can still end before the anchor has the new life. So [the life itself shows](../two-anchors.md#a-spare-that-the-record-does-know) that the anchor was found as it had been left.

**Tests.** `beside_absent_operators_boots_that_never_reach_the_anchor_need_nobody` failed before the fix, and so did 2 of the 12 plans of `beside_absent_operators_boots_that_are_cut_short_need_nobody`.
`an_anchor_that_has_missed_a_boot_in_which_another_served_vouches_for_nobody` guards the other side.

**Cost.** After a boot, rounds wait up to 0.1 s longer. Peers note a moved node only once it has reached its anchor.
