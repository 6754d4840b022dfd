# A stuck interval that was sat out could have a safe district refused

**Fixed.** While a lead worker sat out [a stuck interval](../abstentions.md), it went on disowning that interval's former keys and rows in all later ones. Beside two liars, a district whose meters had since been replaced was refused as `disowned`.

**Found by** an independent reading of abstentions, as what was left of [their fourth gap](bug-gaps-in-abstentions.md).

**Cause.** A worker had one set of disowned meters for all intervals whose lanes had yet to begin. It may still begin its lane in one that it sits out, so the set had to cover that roster.

**Fix.** It keeps a second set for the intervals beyond the stuck ones, and checks the register again when either roster changes. Both sets outlast a restart.

**Test.** `the_rows_of_a_stuck_interval_that_is_sat_out_are_disowned_in_no_interval_beyond_it`, and `the_meters_beyond_a_stuck_interval_outlast_a_restart`. It was not played on real processes.

**Cost.** In such a stall a check of the register takes up to twice as long.
