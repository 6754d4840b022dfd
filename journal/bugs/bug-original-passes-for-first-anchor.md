# The original of a copied anchor passed for the first anchor

**Fixed.** If the anchor that a ceremony met was made from the disk of another that ran on, each could vouch for a blank machine. Beside two liars and a partition, that gave two totals.

**Found by** an independent test of [the first anchor](../first-anchor.md), on real processes. That design had caused it.

**Cause.** Only a later start counted as a break. That is enough for a written cell, which no earlier run can have. But the note stands for an unwritten one.

**Fix.** An anchor that seems to have started over 2 s before the noted one, by either clock, is not the first. Copies that start closer together [are told apart by name](bug-twin-anchors-look-alike.md).

**Test.** `two_blank_machines_help_to_no_second_total_whichever_anchors_they_have` has six more plans, in which the first machine has the original. Without the fix each had two decisions. The first case, run again on real processes, has one total.

**Cost.** If either clock steps back by over 2 s between the ceremony and the first start, that start needs five peers.
