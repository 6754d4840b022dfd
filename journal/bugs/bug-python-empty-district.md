# python-empty-district: Python failed an honest audit

**Fixed.** The Python client failed every audit of a deployment whose first roster had a district without meters, until its first amendment.

**How it showed.** It said "their roster is not the one that the history makes".

**Cause.** It always left out empty districts. The format and the nodes do so only once an amendment holds.

**Fix.** It does as they do. The page derives no roster.

**Test.** `test_an_honest_interval_with_an_empty_district_passes_its_audit` is the first reproduction, and fails without the fix.

**Cost.** None.

**Attack.** The change was read by someone who did not write it, and its tests were run again. Nothing was found. No new attack was run.
