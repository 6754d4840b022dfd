# blank-stay-drops-energy: the energy of a blank stay is never billed

**Open.** If a meter timed less than a day of a stay, its statement is blank and the stay is estimated. The energy that the registers counted meanwhile is in no later statement, so the estimate is never corrected.

**How it showed.** Three weeks of 672, 3,360 and 672 kWh, with the reader unplugged in the second, were stated as 672, nothing and 672.

**Cause.** The profile's anchor moves past a stay even if its statement has no figures.

**Tried.** Not yet. Carrying the energy forward needs a bit in the statement, and an office that credits its estimate. Without both it would be billed twice, or to the next household.

**Test.** `the_energy_of_a_blank_stay_is_in_a_later_statement` is expected to fail.

**Cost.** None.
