# The demo's CSV had made-up times

**Fixed.** A history that was saved from the demo's page had the demo's made-up times as `start_utc`, and not the API's.

**Found by** an independent test of the pages in Chromium.

**Cause.** Rows take their times from the page's timeline.

**Fix.** An interval's row takes its times from the schedule. The demo's days stay made up, since the API has none like them.

**Test.** `test_the_demos_history_is_saved_with_the_times_of_the_api`, which was expected to fail.

**Cost.** None.

**What the fix missed.** The page wrote `26.460Z` where the API writes `26.46Z`, which failed that test in one run. It now drops such zeros.
