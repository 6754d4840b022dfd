# A stuck interval that was sat out could have a safe district refused

**Fixed.** While a lead worker sat out [a stuck interval](../abstentions.md), it went on disowning that interval's former keys and rows in all later ones. Beside two liars, a district whose meters had since been replaced was refused as `disowned`.

**Found by** an independent reading of abstentions, as what was left of [their fourth gap](bug-gaps-in-abstentions.md).

**Cause.** A worker had one set of disowned meters for all intervals whose lanes had yet to begin. It may still begin its lane in one that it sits out, so the set had to cover that roster.

**Fix.** At first it kept a second set for the intervals beyond the stuck ones. Now [each term has its own](../register-snapshots.md).

**Test.** `meters_whose_removal_is_not_yet_in_force_still_give_no_cover` has an old term beside a new one. It was not played on real processes.

**Cost.** In such a stall a check of the register has one more term.
