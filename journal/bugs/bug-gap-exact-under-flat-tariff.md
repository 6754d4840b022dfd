# gap-exact-under-flat-tariff: a stay that lay in a gap was marked exact

**Fixed.** Under a flat tariff, an invoice was exact although most of its energy was an even share of a gap.

**How it showed.** Two households' stays lay 86% in one gap. The export marked both, and the invoices neither.

**Cause.** Gaps were marked only where prices differed.

**Fix.** Invoices and the export share one rule, which takes no account of prices. [Shorter gaps](bug-short-gap-exact.md) were marked later.

**Test.** `a_stay_that_lay_mostly_in_a_gap_is_an_estimate_under_a_flat_tariff_too`. It is the first reproduction, and fails without the fix.

**Cost.** More invoices are estimates.

**Attack.** A gap of 15 hours was still exact, which was run: see [short-gap-exact](bug-short-gap-exact.md).
