# use-makes-up-for-dip: a home's own use makes up for a dip that small falls have crowded out

**Fixed.** If a register was too low and then fell six more times by as little as 1 Wh, its return in a later period was billed, and the invoice was marked exact.

**How it showed.** In an attack on [small-falls-push-out-large](bug-small-falls-push-out-large.md), with dips of 3 and 60 kWh.

**Cause.** With a shallow fall in the sum, every ordinary rise counted towards it. So the watch ended once the home had used as much as the dip was deep.

**Fix.** Only a rise of an eighth of what is missing is taken off the sum.

**Test.** `a_homes_use_does_not_make_up_for_a_dip_that_small_falls_have_crowded_out` fails without the fix.

**Cost.** If the deep fall was a reset, such a register's invoices are marked until its device is replaced.

**Attack.** A home that takes 1 kWh between samples still made up for a dip of up to 8 kWh. That is [heavy-use-makes-up-for-dip](bug-heavy-use-makes-up-for-dip.md), and it now takes a rise of half.
