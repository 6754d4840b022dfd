# estimates-leak: an estimate showed a few neighbours' statements

**Fixed.** A silent home's invoice showed the mean of however few homes had stated, or the change in one neighbour's export. Two such invoices from different districts showed the homes of a small one.

**How it showed.** With one other home in the town, the estimate was that home's statement. With one other that fed in, the estimate tripled as that home's export did.

**Cause.** The floor of 50 counted meters, and not those that added to a sum. The last fallback had no floor, and overlapped the districts' own means.

**Fix.** Each mean needs 50 meters that add to it: for import, for export, and for the change since each earlier period. Districts with too few are pooled, or else get the mean of the others and are left out of it. [Two runs](bug-estimates-of-two-runs.md) could still be subtracted.

**Test.** `no_estimate_follows_a_few_homes_that_alone_have_stated_or_alone_feed_in` and `the_estimates_of_two_districts_do_not_differ_by_a_few_homes`, which fail without the fix.

**Cost.** While under 50 have stated, a silent meter with no past gets no figure. Where under 50 feed in, an estimate of export does not follow the season.

**Attack.** Two other roads were run, and both were real: [estimate-shows-former-household](bug-estimate-shows-former-household.md) and [estimate-shows-few-in-a-band](bug-estimate-shows-few-in-a-band.md). The pooling of districts was only read.
