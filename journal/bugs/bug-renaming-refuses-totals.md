# While a district was being renamed, its totals could be refused

**Fixed.** A district's totals were refused as `disowned`, for good, while the registers called it by another name than the roster in force.

**Found by** an independent test of the clients.

**Cause.** A register disowned each meter to which it gave another district, and went by the name. No moment for changing the registers was safe.

**Fix.** A district that has exactly the same meters under another name keeps its cover for its own total, whether the register or the roster changes first. It gives the pool none, since it may have gone whole to a depot. [The annex](../annexes.md) of the lead's lane says so.

**Test.** `a_district_that_the_register_has_only_renamed_keeps_its_cover` failed without the fix. `a_district_that_the_registers_have_renamed_has_its_totals_and_hides_no_other_districts_home` plays it on real nodes, with a restart.
`a_district_that_may_have_gone_whole_to_a_depot_hides_no_home_in_the_pool` and `a_district_is_not_renamed_if_one_home_may_be_apart_from_the_rest_or_they_have_joined_other_meters` try the attacks.

**Cost.** A new kind of batch, and more fields in `disowned-meters` meanwhile. A pool that has cover only with such a district is still refused. So is a district that is renamed in parts, or of which the register lacks a meter. No node can tell those from an attack.
