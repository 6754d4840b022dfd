# short-gap-exact: an invoice with short gaps is marked exact

**Open.** If up to a tenth of a stay lay in gaps between samples, that energy is spread evenly and can be in the wrong band, and the invoice is still marked exact. The meter's own `statement` command shows the gaps.

**How it showed.** By reading, beside [gap-exact-under-flat-tariff](bug-gap-exact-under-flat-tariff.md). In the test, 36 kWh of the day are billed at the night's price.

**Cause.** Every reboot and power cut is a gap, so gaps are marked only beyond a tenth. A statement says how long they were, and not how much energy they had.

**Tried.** Not yet. Marking every gap would mark every home after any power cut. A statement could have one more bit, for gaps that held a kWh or more.

**Test.** `an_invoice_whose_energy_a_short_gap_has_moved_to_another_band_is_marked` is expected to fail.

**Cost.** None.
