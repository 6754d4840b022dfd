# short-unmetered-exact: an invoice that left out some hours was marked exact

**Fixed.** Up to a tenth of a stay could be unmetered, and the invoice was exact if the estimate for that time was nothing.

**How it showed.** A home that had been empty used 60 kWh in 15 hours of which its meter knew nothing. The invoice lacked them, and was exact.

**Cause.** The fix of [unmetered-time-exact](bug-unmetered-time-exact.md) passed over a tenth, which is three days of a month.

**Fix.** Any unmetered interval in which the meter was enrolled marks the invoice as `partial`.

**Test.** `an_invoice_that_leaves_out_some_hours_is_marked_though_their_estimate_is_nothing`, which fails without the fix.

**Cost.** More invoices are estimates.

**Attack.** Read, and not run. Nothing was found.

**Attack by running.** 18 fresh towns of real meters, seeds 7310 to 7327 of `the_same_in_many_more_towns`, were held against their true energy. Each of the 3,558 exact invoices was right to the cent, beside 327 marked `spread` and 218 `partial`.
