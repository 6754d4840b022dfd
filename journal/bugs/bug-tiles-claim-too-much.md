# The settlement view's tiles claimed too much

**Fixed.** The settlement view could say "Every meter has stated" above silent invoices, and "Every gap is explained" of districts that were too small to check. It also counted the basis `unknown` as estimated, and showed a green "Closes" for a district whose bands failed.

**Found by** an independent test of the pages in Chromium.

**Cause.** Each tile's words are chosen by one count.

**Fix.** Unchecked districts and invoices without energy are counted apart, and such a district says "A band fails". The first tile says only that every meter has answered, since a blank statement is an answer.

**Test.** `test_a_district_that_is_too_small_to_check_is_not_called_explained`, which was expected to fail, and `test_a_failing_band_and_an_invoice_without_energy_are_not_passed_over`.

**Cost.** None.
