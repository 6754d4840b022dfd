# short-gap-exact: an invoice with short gaps was marked exact

**Fixed.** If up to a tenth of a stay lay in gaps between samples, that energy was spread evenly and could be in the wrong band, and the invoice was still marked exact.

**How it showed.** By reading, beside [gap-exact-under-flat-tariff](bug-gap-exact-under-flat-tariff.md). In the test, 36 kWh of the day were billed at the night's price.

**Cause.** Every reboot and power cut is a gap, so gaps were marked only beyond a tenth. A statement says how long they were, and not how much energy they had.

**Fix.** Every gap marks the invoice and the export as `spread`. The figures do not change. A bit for gaps that held a kWh or more was rejected: whoever can cause a short gap would learn that much of one reading. The reconciliation keeps the tenth, so a hacked meter gains no room.

**Test.** `an_invoice_whose_energy_a_short_gap_has_moved_to_another_band_is_marked`, which fails without the fix.

**Cost.** Every home that had a power cut or a reboot in a stay gets a marked invoice, also if its gap lay within one band and did no harm.

**Attack.** Read, and not run. Only the mark and the amount at stake follow from a short gap, and no figure or verdict. Two tests were changed. The one above was an expected failure, and now also demands an amount at stake.
`examples/check_bills.py` expects `spread` of the homes with an outage, and is as strict: it still compares each invoice's basis, lines and total exactly.

**Attack by running.** 18 fresh towns of real meters, seeds 7310 to 7327 of `the_same_in_many_more_towns`, were held against their true energy. Each of the 3,558 exact invoices was right to the cent, beside 327 marked `spread` and 218 `partial`.
