# The settlement view gave false reasons for an estimate, and hid corrected invoices

**Fixed.** It called a share by the display one "by days", spoke of gaps where a fall was forgotten, lacked the warning "may be too high", and had no way to find such invoices.

**Found by** an internal review of the page, in Chromium.

**How it showed.** A household was billed 92 kWh by its display, and told that the statement was shared out by days, which would be 48.

**Cause.** The page worded doubts from the invoice's fields by itself, and had not followed three new fields.

**Fix.** The office words them once, as an invoice's `doubts`, which the page and `invoices --meter` show. One function gives an invoice its marks, for the summary's counts and for three further lists on the page. A household that got the rest of a statement now counts as settled by the display too.

**Test.** `the_view_and_the_terminal_word_an_invoices_doubts_alike_and_count_the_same_marks` has a real office with two periods. `test_invoices_that_displays_bear_on_are_found_and_say_why` replaces a test that edited the JSON, and has one period.

**Cost.** The JSON of a marked invoice is longer.
