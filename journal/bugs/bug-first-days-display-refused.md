# first-days-display-refused: the display from the start of billing could not settle the first six days

**Fixed.** A household that left on the fourth day was billed 55 kWh for 120, since its row was refused.

**Found by** an independent test of d9c22dcf, on real processes.

**Cause.** A row of under six days must lie between two events, and the start of billing was none.

**Fix.** The first calendar's first day is an event, and so is the first day after some without a calendar.

**Test.** `the_display_from_the_start_of_billing_settles_a_household_that_leaves_in_the_first_days` fails without the fix.

**Cost.** None.
