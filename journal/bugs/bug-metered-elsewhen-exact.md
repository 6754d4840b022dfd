# metered-elsewhen-exact: an invoice was exact if two counts happened to agree

**Fixed.** If a meter had metered just as many intervals as it was enrolled for, but other ones, its invoice was marked exact and lacked energy.

**How it showed.** By reading. A meter that was fitted a day before its enrolment, and later lost a day, was billed 484 kWh for 580.

**Cause.** A statement says how many intervals are unmetered, and not which. The office took them to be those before the enrolment.

**Fix.** An invoice whose statement has any unmetered interval is `partial`.

**Test.** `an_invoice_is_marked_though_its_meter_has_metered_just_as_many_intervals_as_it_was_enrolled_for`, which fails without the fix.

**Cost.** The first invoice of a meter that is fitted in the very interval of its enrolment is right, and is now marked too.

**Attack.** The invoice holds, also in fresh random towns. The losses did not mark the same case: see [losses-hide-metered-elsewhen](bug-losses-hide-metered-elsewhen.md).
