# Displays do not settle a swap that was put off, if the new device ran meanwhile

**Open.** If a swap is put off within a period while the new device runs elsewhere, or a device is fitted twice, the invoice is a marked estimate and both displays are refused. Correct that invoice by hand.

**Found by** an independent test of [put-off-swap-voids-display](bug-put-off-swap-voids-display.md), as a lead, and then shown in the office's tests.

**How it showed.** A home that took 523 kWh was billed 280, with `cuts_statement`.

**Cause.** The new key's first stretch in the roster is left out only if the statement has room for all its metered intervals after it. A device that ran has none, so that stretch stays the key's, and lies inside the old display's row.

**Looked at.** A device that did stand in the home for that stretch makes the same statement, and the old display's row is then wrong. Only the two rows together tell them apart, and they are read after the statement has been shared out. Nothing was built.

**Test.** `displays_settle_a_swap_that_was_put_off_while_the_new_device_ran_on_a_bench` is expected to fail.
