# areas-ignore-end-column: a time in another column than `from` was passed over

**Fixed.** A switch of four hours, written with `from` and `to`, lasted for ever. An area was given as 118,149,962 Wh, and as exact, where it had used 68,246,414.

**Found by** an independent test of d9c22dcf, on real processes.

**Cause.** Other columns are allowed, and nothing looked at what they held. A file of contracts had the same fault: one with an end kept its tariff.

**Fix.** In both files, a row is refused if a column that is not read holds a date, or holds a digit under a heading such as `to` or `end date`. Headings alone would miss other languages, and dates alone a spreadsheet's serial numbers. A heading that begins with `note`, `remark` or `comment` is exempt. To read `to` would have been a feature, and would have left `valid_until`.

**Test.** `test_a_time_in_a_column_that_is_not_read_is_refused`, for the command and Python, and `a_contract_with_an_end_is_not_taken_to_last`. Both fail without the fix.

**Cost.** A file with a harmless column of dates is refused until that is renamed.

**Attack.** An independent test got `EndDate` and `validTo` past the first form, with dates such as `08-Jan-27` and `20261231`. Those are refused now. A date in yet another form, under a heading in another language, still passes.
