# district-taken-away: nine tenths of a district in a depot still count as cover

**Fixed.** A utility that took away nine tenths of a district's meters, and at least 49 in all, could read a home. What is left is a limit: it must now have over 5% of the whole roster, and over 1,000 meters, report from its depots.

**How it showed.** It was what was left of [meters-taken-away](bug-meters-taken-away.md). With 49 of 55 meters in a depot and one home listed, the total was opened.

**Cause.** A district that listed 90% of its meters never had a discount, so that a bad register which all operators share could not stop every total. Nodes cannot tell such a register from a true one.

**Fix.** They can tell its size. The exemption now holds only in an interval whose discounts add up to over 5% of the roster and over 1,000 meters. [The options, and the readers' rule](../mass-disowning.md).

**Test.** `meters_give_no_cover_if_the_utility_has_taken_away_nine_tenths_of_a_district`, and `a_district_that_is_taken_away_whole_but_for_one_home_is_in_no_total`. `only_a_mass_disowning_spares_the_districts_that_are_nearly_whole` pins the limit's edge.

**Cost.** A false register at three operators, or at one beside two liars, can now stop the totals of whole districts, as long as it disowns less than that mass. In a deployment of up to 1,000 meters that is every total. Readers of the rule's first version reject an interval with such a refusal.
