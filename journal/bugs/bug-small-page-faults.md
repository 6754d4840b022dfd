# Small faults of the pages

**Open.** The two pages have a dozen small faults of wording, focus and layout, of which none changes a figure.

- **Control room.** A reload loses the view. With three nodes paused it says "0 of 7 up". In an outage, an earlier interval is not called "Not the latest". On a phone a long name widens the page. Enter on an area's row drops the focus.
- **Settlement.** Lists stop at 200 rows. One damaged total blocks a bill that the command prints. A token with curly quotes, or a search for ".", gives "the office does not answer". An empty search opens the first meter's bill. "The download failed" stays. A filter for a district that a period lacks shows an error. On a phone an alarm can cover the bill, and a chosen bill stays out of sight. It takes 199 Tabs from a row to its bill.

**Found by** an independent test of the pages in Chromium.

**Cause.** Each has its own.

**A fix to try.** None has been tried.

**Test.** `test_a_reload_keeps_the_view_of_the_districts`, which is expected to fail. The others have none.
