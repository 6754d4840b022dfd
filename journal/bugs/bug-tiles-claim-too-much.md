# The settlement view's tiles claim too much

**Open.** The settlement view can say "Every meter has stated" above silent invoices, and "Every gap is explained" of districts that are too small to check. It also counts the basis `unknown` as estimated, and shows a green "Closes" for a district whose bands fail. Go by the tables.

**Found by** an independent test of the pages in Chromium.

**Cause.** Each tile's words are chosen by one count.

**A fix to try.** Count blank statements and unchecked districts apart.

**Test.** `test_a_district_that_is_too_small_to_check_is_not_called_explained`, which is expected to fail.
