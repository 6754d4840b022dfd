# open-readers-keep-old-areas: readers that go on read their areas only once

**Fixed.** An open control room showed an area 51% too high, as "Live", 698 s after a feeder had been switched. `gridsum totals --follow` and Python's `follow` had the same fault.

**Found by** an independent test of d9c22dcf in Chromium, and the other two by [a search](../read-once-and-unchecked-success-in-readers.md).

**Cause.** Only the feed read the file again.

**Fix.** A hosted page asks for its `config.json` every 10 s, says so while its host does not serve that, and loads afresh if it names another committee. The command shares the feed's code, and Python has the same rule.

**Test.** `test_an_open_page_follows_its_hosts_areas_and_says_when_it_cannot`, `test_the_command_follows_a_file_of_areas_that_changes` and `test_python_follows_a_file_of_areas_that_changes`. Each fails without the fix.

**Cost.** By estimate, a page with 34,000 districts fetches 3 MB every 10 s from its own host.

**Attack.** An independent test found that the planner's row for a new district ended every follower, since the roster gets that district only a notice later. After their first table they now make its areas partial, as the feed does. `test_a_district_that_is_not_enrolled_yet_makes_its_area_partial_and_ends_no_reader` fails without that. The page was only read.
A pipe is read only once, or the reader would hang at it: `test_areas_from_a_pipe_are_read_once`.
