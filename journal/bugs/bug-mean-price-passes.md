# A run that billed merged bands at a mean price succeeded

**Fixed.** That estimate was off by -21% to +50% of a bill on real homes. The invoice was marked, but a script saw nothing.

**Found by** an internal review of the limits.

**How it showed.** By reading.

**Cause.** A tariff need not price merged bands, and only the summary spoke of it.

**Fix.** `office invoices` still writes them, and exits with 1 if any uses a mean, unless it is given `--accept-mean-prices`. To refuse every tariff without `"*+*"` was rejected, since most runs have no such invoice and the estimate is promised.

**Test.** `a_run_fails_only_if_an_invoice_has_a_mean_price_that_nobody_has_accepted`. The office's other tests accept mean prices.

**Cost.** Scripts that rely on the mean need the option.
