# series-misses-bills: the final series alone does not add up to the bills

**A limit.** The final series adds up to the bills only together with its column `residual_wh`, where the documents once promised that `final_wh` does so alone. The difference is the bills' rounding and the error of their estimates. Add both columns to get the bills.

**How it showed.** It is the price of [series-follows-estimates](bug-series-follows-estimates.md)'s fix, and it breaks DB13 of [the list of promises](../../tests/promises/LIST.md). With six empty homes of 60 that do not state, the series has 18,252 kWh and the bills 20,280.

**Cause.** The series never changes a total that counted every meter.

**Tried.** No series can do both: if every total is complete and a bill is a wrong estimate, the two sums differ. The old series followed the bills, and so gave wrong figures in place of exact ones, which is worse.
Estimating the bills from the totals would show a silent home's use to others.

**Test.** `the_final_series_adds_up_to_the_bills_without_its_residual`, which is expected to fail.

**Cost.** None.

**Closed as a limit.** The final series adds up to the bills with its residual. [The limits](../../docs/limits.md) say what to do. Nothing in the product changed. What was expected to fail now passes, and pins the edge: `the_final_series_adds_up_to_the_bills_without_its_residual` became `the_final_series_adds_up_to_the_bills_only_with_its_residual`.
