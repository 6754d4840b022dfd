# A range across a renaming gave short areas as whole

**Fixed.** After a district's meters had moved to a new one, a range that was read with the new tree gave each earlier interval as 6,578 Wh, with full coverage, where the homes had used 15,860.

**Found by** an independent test of the readers.

**Cause.** Names were checked over the whole range, and the old district was in no area.

**Fix, and cost.** Those of [areas-lack-new-district](bug-areas-lack-new-district.md). The earlier intervals are partial, and name the old district. A tree with both names is exact throughout such a range.

**Test.** `test_each_interval_of_a_range_is_judged_by_its_own_districts`, which fails without the fix.

**Rerun.** The case that first showed it passes.
