# One slow answer left old figures in the settlement view for a minute, and small faults

**Fixed.** After a stall of 12 s, an old amount stayed unmarked for 56 s. Long names hid a verdict and a gap, a focused row lay under the header, and a proxy's 502 was blamed on the period. A bill did not name its tariff, and nothing showed that `office run` had stopped.

**Found by** an internal review of the page, in Chromium.

**How it showed.** The view was paused, the tariff changed, and the view stopped.

**Cause.** The page and the server each waited ten times as long as the last answer took.

**Fix.** The page goes by the quickest of its last three answers, and the server drops an overview when the tariff file changes. A running office notes the time in its database every 20 s, and the page says so if that is two minutes old. The rest is layout.

**Test.** `test_one_slow_answer_does_not_lengthen_the_pause_after_it`, `test_long_names_hide_no_verdict_or_gap`, `test_a_focused_row_lies_below_the_tables_header`, `test_a_proxys_error_is_not_blamed_on_the_period` and `test_an_office_that_has_stopped_is_named`.

**Cost.** One small commit every 20 s.
