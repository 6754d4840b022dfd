# refitted-meters-stay: old meters that were fitted elsewhere still gave cover

**Fixed.** The utility could fit 49 replaced meters on its own premises, leave them enrolled in their old district, and read a home there. It passed as a roll-out, and no operator was told.

**How it showed.** In an attack on [removed-meters-stay](bug-removed-meters-stay.md). With a true register, a node signed for all 49 new meters and found nothing disowned.
With a coverage of 4%, it also signed beside 49 removed meters in a district of 1,049. Those are under 5%, and are all that an attacker needs there.

**Cause.** The check compared keys, and not districts. Its limit took no account of the committee's coverage.

**Fix.** A meter that the register has in another district is disowned too. A district is also exposed once its disowned meters are over half of what an attacker needs.
A person can still approve a move that the register has yet to hear of.

**Test.** `meters_that_were_fitted_again_elsewhere_are_no_cover_for_the_district_that_they_left` and `where_little_coverage_is_asked_for_fewer_disowned_meters_hold_back_additions` fail without the fix.
They are the first reproductions. `a_person_can_approve_moves_that_the_register_has_yet_to_hear_of` guards the exception.

**Cost.** While the register and the roster disagree on the district of over 5% of a district's meters, the operator is paged. Additions there wait, and so do moves that would not bring it under 5%.

**Attack.** Only read. Removals, new keys and approved moves that end the disagreement still pass. The second limit does not grow with a district if the committee asks for no coverage:
with a least size of 50, 25 disowned meters then page the operator and hold back additions, however large the district is.
