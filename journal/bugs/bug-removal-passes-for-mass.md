# A removal of a third of a small town passed for a mass disowning

**Fixed.** A node whose register heard of a removal only during its notice began no interval until its operator answered, though the removal took under half of a small town.

**Found by** a reading of the fix of [small-town-does-not-wait](bug-small-town-does-not-wait.md). It was not played on real processes.

**Cause.** The disowned meters of all rosters that still count were weighed against the size of the newest, which no longer has them: 35 against 65.

**Fix.** They are weighed against the largest of those rosters. The newest roster's own are still weighed against it, so that an adopted removal hides no bad export.

**Test.** `a_removal_is_a_mass_only_if_it_takes_most_of_the_roster_that_it_leaves`.

**Cost.** One more copy of the disowned meters during a check.
