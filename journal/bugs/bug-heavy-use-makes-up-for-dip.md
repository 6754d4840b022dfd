# heavy-use-makes-up-for-dip: a busy home's use still made up for a dip that was crowded out

**Fixed.** If a register was too low by up to eight times what the home took between two samples, and then fell six more times, its return in a later period was billed, and the invoice was marked exact.

**How it showed.** On the meter's core, in an attack on [use-makes-up-for-dip](bug-use-makes-up-for-dip.md). 680 kWh were stated for 672.

**Cause.** A rise of an eighth of what was missing was taken off it, and each made the next one count more easily.

**Fix.** It takes a rise of half, as for a fall that is watched by itself. What is left is in [uncontradicted-sample](bug-uncontradicted-sample.md).

**Test.** `a_heavy_use_does_not_make_up_for_a_dip_that_small_falls_have_crowded_out` is the first reproduction, and fails without the fix.

**Cost.** If three or more deep falls were crowded out and each returns by itself, they may never be made up for. A later rise of half the shallowest then marks its invoice, until the device is replaced.

**Attack.** It held in 600 random lives on the meter's core. The home took 0.1 to 1 kWh in an interval, the dip was at least four times that, and up to 13 small falls followed.
