# failed-fetch-as-no-totals: the control room showed wrong figures for what it could not fetch

**Fixed.** After a short network cut the page said "No totals" for days that had them, and exported that. An interval that was missing, or could not be fetched, showed another's figures as verified.

**How it showed.** In a walk through the page in Chromium, with a cut of 2.5 s and a past that had one gap. That walk found seven more faults, and nine smaller ones.

**Cause.** The page had no state for a total that it lacked.

**Fix.** [An interval is verified, a confirmed gap, or unknown](../what-a-page-does-not-know.md). That entry has the other faults too.

**Test.** `test_days_that_could_not_be_fetched_say_so_are_not_saved_and_come_by_themselves`, `test_an_interval_that_was_not_published_says_so_and_shows_no_others_figures`, and the rest of `tests/test_page_states.py`.

**Cost.** The figures blink while the slider moves.
