# estimate-lights-power-cut: one dead meter's estimate became load in a power cut

**Fixed.** With one of 60 meters billed by its peers, the final series had 112 kWh in hours without power, 36% of the usual load, and a residual of 0. On measured homes the error was over 6% for 45 of 63 choices of the dead meter.

**Found by** an independent test of d9c22dcf, on real processes.

**Cause.** The share of an outage that was dark came from the bills with their estimates, so an estimate's error passed for homes with power. What was left of the gap then went mostly to the outage too.

**Fix.** One sum cannot give two unknowns, but an outage is nearly always a power cut or none. The nearer of the two is taken if the estimates' error explains the rest. That is bounded by the root of their squares. That rest then goes to the residual. The rows are marked `power_in_doubt` whenever that bound is over 5% of the outage.
Two other witnesses were considered and not built. Bands without an outage show the silent home's size, but a home's shape differs from its peers'. Gaps in the statements show a power cut, but only of meters that stop with it.

**Test.** `the_error_of_one_silent_meters_estimate_is_no_load_in_an_outage`. Without the fix it is 7,714 Wh off, of 30,000, and with it under 900.

**Cost.** Where the estimate's error is over half of the outage's energy, the wrong one of the two is taken, and the error is the whole outage. A cut of a small part of a district can be taken for none. Such rows have the mark.

**Attack.** An independent test broke the first form, which marked only where both fitted. With 22 of 60 homes dark it gave 517 kWh for 348, unmarked, where d9c22dcf gave 336. Its bound was the reconciliation's, which is twice as wide. We first narrowed only the lower side, having the sign wrong. Now both are, and the mark is wider. `a_power_cut_in_a_part_of_a_district_is_not_laid_on_an_estimate` fails without that.
