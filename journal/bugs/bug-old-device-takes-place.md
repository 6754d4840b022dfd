# old-device-takes-place: a report that waits under old terms keeps out one under the new

**Fixed.** In a stall, if a meter's old device reported, and the nodes then learned of rows that replaced it, the new device's report for that interval was dropped, and was told `late` though it came on time.

**How it showed.** In a test of a worker whose roster changes between the two reports. Its round admitted neither.

**Cause.** A meter has one place among the reports that wait with a good ticket. The first report kept it, though the round would refuse that one.

**Fix.** The places are given out afresh when the newest known terms change.

**Test.** `a_report_that_waits_under_old_terms_keeps_out_none_under_the_new`, which fails without the fix.

**Cost.** A meter can have one more waiting report for each change that is adopted meanwhile.

**Attack.** Only read. Only an adoption changes the terms, so neither a meter nor a stranger can free a place. A report that waits for its pads, or for the adoption, takes its place under the new terms too.
