# A district in a depot could show a home that the registers call removed

**Fixed.** If registers had all of a district's meters in a depot but one, and called that one `removed`, the district passed for [renamed](../annexes.md). If that meter still measured a home, the total showed the home to whoever held the depot.

**Found by** a reading of the fix of [renaming-refuses-totals](bug-renaming-refuses-totals.md). Seven real nodes then opened the total of 50 meters in a depot and one such home, and refused it once they were upgraded.

**Cause.** Removed meters were left out of the test for a renaming. They gave no cover, but were still in the sum, and the depot's meters were taken for their cover.

**Fix.** [No district is spared as renamed](../annexes.md#why-it-was-undone).

**Test.** `meters_in_a_depot_give_no_cover_whatever_the_register_says_of_the_last_home` and `a_district_that_has_gone_to_a_depot_shows_no_home_that_the_registers_call_removed` fail without the fix.

**Cost.** A true renaming has its totals refused again.
