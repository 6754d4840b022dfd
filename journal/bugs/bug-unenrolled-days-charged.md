# unenrolled-days-charged: days before enrolment were charged

**Fixed.** A meter that was enrolled during a period paid the daily charges of all of it, and a household from before the connection got a share of its energy.

**How it showed.** Meters with 2 and 5 days paid for 7, marked exact.

**Cause.** Charges and moves took no account of enrolment.

**Fix.** Only enrolled days are charged. A move before the enrolment, or after the removal, is passed over.

**Test.** `no_invoice_charges_for_days_on_which_its_meter_was_not_enrolled` and `no_energy_is_apportioned_to_the_days_before_a_meter_was_enrolled`. They are the first reproductions, and fail without the fix.

**Cost.** None.

**Attack.** Its tests were run again under load. The code was only read, and no other road was found.

**Attack by running.** 18 fresh towns of real meters, seeds 7310 to 7327 of `the_same_in_many_more_towns`, were held against their true energy. With new houses, removals and moves among them, each enrolled day was charged once, and no other.
