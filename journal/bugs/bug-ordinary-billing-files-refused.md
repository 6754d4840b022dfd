# Ordinary files of prices and displays were refused, and an absurd row was recorded without a word

**Fixed.** Prices could not come newest first or repeat a row. Displays could not have `120.0`, tenths or empty export cells, and nothing said what to do with one that had rolled over.

**Found by** an internal test with 365 variants of users' files.

**How it showed.** `office displays` answered `Recorded 1 row(s)` to 128,621 kWh in a week. Only `invoices` said that it was not used.

**Cause.** Each reader took just the form in the manual, and rows were judged only when invoices were written.

**Fix.** Prices are sorted, and only two prices for one start are refused. Displays take decimals, and each figure is cut short to whole kWh, so that consecutive rows add up. Both export cells may be empty. A fall is still refused, since a new device gives the same figures, but the message says what to add. After recording, the command names each row that is not used so far. It keeps them, since a late statement may make them fit.

**Test.** `prices_may_come_newest_first_and_with_a_row_twice`, `a_display_may_have_decimals_and_no_export`, and `figures_that_cannot_be_right_settle_nothing_and_say_why`, which no longer expects 9.5 to be refused.

**Cost.** Recording a row takes as long as writing its meter's invoice.

**Attack.** An internal review found two misreadings that the fix had brought. `10.000` to `12.016` between commas, which had been refused as not whole, became 2 kWh. Such figures are refused again, unless the closing one shows that the point is decimal. And empty export cells took a solar home's credit away, so they are refused once the meter has stated any export. Both tests above have those cases.
