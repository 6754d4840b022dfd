# The demo's CSV has made-up times

**Open.** A history that is saved from the demo's page has the demo's made-up times as `start_utc`, and not the API's.

**Found by** an independent test of the pages in Chromium.

**Cause.** Rows take their times from the page's timeline.

**A fix to try.** Take them from the schedule.

**Test.** `test_the_demos_history_is_saved_with_the_times_of_the_api`, which is expected to fail.
