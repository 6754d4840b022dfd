# export-drops-unknown: a Green Button feed dropped energy that could not be estimated, in silence

**Fixed.** An industrial meter that died after some 10,000 kWh got a usage point with no reading, and the command said nothing.

**Found by** an independent test of d9c22dcf, on real processes.

**Cause.** Only the CSV had a row for such a stay, and only `invoices` printed what the utility must look at.

**Fix.** The feed has a reading of the quality "questionable" with no value. Both exports print the same notices as `invoices`, by the same code, and these name the meters. The feed's local time is the calendar's, and no longer UTC. A price for merged bands is advised only to a tariff that lacks one.

**Test.** `an_export_names_the_energy_that_it_cannot_estimate_and_the_feed_has_the_calendars_zone` and `a_price_for_merged_bands_is_not_advised_to_a_tariff_that_has_one`.

**Cost.** None.
