# While a district was being renamed, its totals were refused

**Fixed.** A district's totals were refused as `disowned`, for good, while the registers called it by another name than the roster in force.

**Found by** an independent test of the clients. A later one found the same where two districts swap their names.

**Cause.** A register disowns each meter to which it gives another district, and goes by the name. So no moment for changing the registers was safe: with the registers first and a notice of 4 intervals, real nodes refused 4.

**Tried.** A district with the same meters under another name kept its cover, from a4742708 on. A district that has gone whole to a depot looks the same, and two ways were found to read a home there. So that [was undone](../annexes.md#why-it-was-undone).

**Fix.** [A register gives both names](../renaming-a-district.md), and no node signs for a renaming until its own does.

**Test.** `a_district_that_the_register_has_only_renamed_keeps_its_cover` was expected to fail. It demanded cover from a register with one name, which is the leak, and now gives both. `a_renaming_needs_a_person_and_passes_only_whole_and_once_the_register_has_both_names`, and on real nodes `a_district_that_is_renamed_has_its_total_before_and_after`.

**Cost.** The registers' keepers must add a column. An opinion has a new objection, number 14.
