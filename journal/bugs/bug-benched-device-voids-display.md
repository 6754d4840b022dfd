# Displays did not settle a swap that was put off, if the new device ran meanwhile

**Fixed.** If a swap was put off within a period while the new device ran elsewhere, the invoice was a marked estimate and both displays were refused.

**Found by** an independent test of [put-off-swap-voids-display](bug-put-off-swap-voids-display.md), as a lead, and then shown in the office's tests.

**How it showed.** A home that took 523 kWh was billed 280, with `cuts_statement`.

**Cause.** The new key's first stretch in the roster was left out only if the statement had room for all its metered intervals after it. A device that ran has none, so that stretch stayed the key's, and lay inside the old display's row.

**Fix.** A row that spans the stretch [says that the old device stayed](../conserving-energy.md#where-a-reading-lies). The stretch is then unstated for that row, and is cut from the new device's statement.

**Test.** `displays_settle_a_swap_that_was_put_off_while_the_new_device_ran_on_a_bench` was the expected failure. `each_household_pays_for_what_its_display_moved_though_swaps_are_put_off` plays real meters.

**Cost.** If the new device did stand in the home for that stretch, and no row is written for it, those hours are on no bill. Write such invoices again.
