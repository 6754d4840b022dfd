# A meter that was enrolled a little early got the standard tariff

**Fixed.** A new meter whose contract began on its planned day, and which was enrolled on the evening before, paid the standard tariff for the whole period.

**Found by** an independent test of the clients, by reading.

**Cause.** Its invoice had the tariff of the day of its enrolment, and `roster sync` may enrol a meter a notice early.

**Fix.** A new meter with no contract on that day gets the next day's.

**Test.** `a_meter_that_is_fitted_during_a_period_has_the_tariff_of_the_day_that_it_was_enrolled`.

**Cost.** None.
