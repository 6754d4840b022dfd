# A district in a depot could show a new home

**Fixed.** A district that had gone whole to a depot passed for [renamed](../annexes.md). If the registers then could not be read, and operators approved one new home in it, its total showed that home to the utility.

**Found by** an independent test of the fix of [renaming-refuses-totals](bug-renaming-refuses-totals.md), in 7 intervals of 7.

**Cause.** The mark outlasts a register that cannot be read, but the objection to rows for such a district did not.

**Fix.** [No district is spared as renamed](../annexes.md#why-it-was-undone). A first fix only held back rows for such a district, and left [another way](bug-depot-shows-removed-home.md).

**Test.** `a_district_that_has_gone_whole_to_a_depot_is_no_cover_for_a_new_home` fails without the fix. So does `nor_a_new_home_that_is_approved_while_they_cannot_be_read`, which plays the case on real nodes. The first case was played again, and all 7 intervals were refused.

**Cost.** A true renaming has its totals refused again.
