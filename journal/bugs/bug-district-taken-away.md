# district-taken-away: nine tenths of a district in a depot still count as cover

**Fixed.** A utility that took away nine tenths of a district's meters, and at least 49 in all, could read a home. After a first fix it still could, if over 5% of the whole roster, and over 1,000 meters, reported from its depots.

**How it showed.** It was what was left of [meters-taken-away](bug-meters-taken-away.md). With 49 of 55 meters in a depot and one home listed, the total was opened. A review of the manual's limits found that the rest breaks P4, and is no limit.

**Cause.** A district that listed 90% of its meters had no discount, at first always and then in a mass disowning, so that a bad register which all operators share could not stop every total. Nodes cannot tell such a register from a true one.

**Fix.** No district is spared. A lead worker whose register newly disowns such a mass opens no round, and pages its operator, who mends the register or confirms it. Reports wait on disk meanwhile. [The options](../mass-disowning.md).

**Test.** `no_share_of_all_meters_in_depots_is_cover_in_a_district_that_is_nearly_whole` and `so_is_one_whose_depot_has_a_thousand_meters_and_nearly_all_of_the_roster` demand the opposite of the tests that pinned the limit. On real nodes, across a restart: `totals_wait_in_a_mass_disowning_and_show_no_home_once_the_operators_confirm_it` and `a_bad_export_that_all_operators_share_costs_no_total_and_no_reading_once_it_is_mended`.

**Cost.** A bad export at three operators, or at one beside two faulty ones, delays all totals and receipts until a person acts. So does a true change of over 5% of the meters between two checks. A false register below that size can still have districts refused. Readers of the rule's second version reject an interval with a confirmed mass.
