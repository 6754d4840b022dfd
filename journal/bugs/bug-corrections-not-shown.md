# A bill did not show its corrections

**Fixed.** The settlement view said nothing of a display that was rejected or had settled an invoice, nor of energy from an earlier bill.

**Found by** an independent test of the pages in Chromium.

**Cause.** It read neither `display` nor `carried_intervals`.

**Fix.** It tells of both. A settled invoice is still tagged as an estimate where the office's JSON calls it one.

**Test.** `test_a_bill_tells_of_a_rejected_display_and_of_energy_from_an_earlier_bill`, which fails without the fix.

**Cost.** None.
