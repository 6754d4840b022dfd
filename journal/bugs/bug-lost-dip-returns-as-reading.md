# lost-dip-returns-as-reading: after a lost outbox, a dip's return was sent as a reading

**Fixed.** If a meter lost its outbox while a register was too low, and the register jumped back no faster than the class allows, the invoice was marked, but the jump was sent as a reading.

**How it showed.** In random lives in [an attack on the meter's records](bug-lost-records-forget-dip.md). The test's meter gave 5,501 Wh for 501.

**Cause.** Falls that come from `spent` are watched as a sum, like those that were crowded out. A rise that made up for that sum was only marked.

**Fix.** Such a rise gives no reading, as the return from a listed fall gives none. A return of under half the sum, as of one dip among several, is still only marked: it is [a sample that nothing contradicts](bug-uncontradicted-sample.md).

**Test.** `the_return_from_a_dip_gives_no_reading_though_the_outbox_was_lost` fails without the fix.

**Cost.** A home's own rise of half the sum costs its reading too. Each one halves the sum at least, so that ends. It takes 16 bytes of a Cortex-M0's flash.

**Attack.** 120 random homes had up to 39 falls of 1 Wh to 150 kWh, with swapped devices and registers and lost outboxes, and then three sound weeks, half of them with restarts. All together lost 5 more readings with the fix than without, all in the first week.
They lost thousands either way, and [a fall before a deeper one](bug-fall-before-reset-silences.md) is one cause. No wrong figure was traced to this fix. Keep.
