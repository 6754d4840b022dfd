# Another alarm covered the mark of old figures

**Fixed.** On both pages, once the viewer had scrolled, any later alarm lay on top of "Stale", and the figures themselves had no mark. With https nodes that alarm blamed certificates that had just worked.

**Found by** an independent test of the pages in Chromium.

**Cause.** Every alarm stuck to the same spot, and the last one drawn won. The hint on certificates went by silence alone.

**Fix.** While the figures are stale, only that alarm sticks, and each large figure is greyed and says "out of date". Certificates are suspected only of nodes that have never answered.

**Test.** `test_no_other_alarm_covers_the_mark_of_stale_totals` and `test_all_of_a_period_that_cannot_be_refreshed_is_marked_and_no_other_alarm_covers_that`. Both play the case in Chromium, and fail without the fix. The hint on certificates has no new test.

**Cost.** While the page is stale, other alarms scroll out of sight.
