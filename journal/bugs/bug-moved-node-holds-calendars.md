# A node that has ever moved holds calendars

**Open.** A node that has ever moved, or first started late, signs no calendar after a reboot until all six peers answer, even with a sound anchor. Get the absent operators back, or vouch for the key folder.

**Found by** a review of the manual's limits. It is the part of [reboot-holds-calendars](bug-reboot-holds-calendars.md) that can be fixed.

**Cause.** The record says that there was a move, and not whether that came before the anchor was vouched for.

**A fix to try.** Record that.

**Test.** `an_anchor_stands_in_for_peers_of_a_node_that_moved_long_ago`, which is expected to fail.
