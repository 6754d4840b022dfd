# Small faults of the pages

**Fixed.** The two pages had a dozen small faults of wording, focus and layout, of which none changed a figure.

**Found by** an independent test of the pages in Chromium.

| fault | cause | now |
|---|---|---|
| A reload lost the view. | It was not in the address. | It is. |
| With three nodes paused: "0 of 7 up". | Only ready nodes were counted. | "4 of 7 up, 4 not ready" |
| In an outage, an earlier interval was not called "Not the latest". | The outage's words won. | Both are said. |
| A long name widened a phone's page. | Buttons did not wrap. | They do. |
| Enter on an area's row dropped the focus. | The row went away. | The heading takes it. |
| One damaged total blocked every bill. | A bill came only from a period that had been reconciled. | It is then worked out by itself, as the command does. |
| A token in curly quotes, or a search for ".", gave "the office does not answer". | The browser refused the header, or took the dot for a step in the path. | Each is called wrong. |
| An empty search opened the first bill. | It cleared the choice. | It does nothing. |
| "The download failed" stayed. | Nothing but another download cleared it. | It says when the office answers again. |
| A filter for a district that a period lacks was an error. | Its 404 passed for a failed fetch. | "No invoices" |
| On a phone an alarm covered the bill. | All alarms stuck to the top. | There only the mark of old figures does. |
| A chosen bill stayed out of sight, 199 Tabs away. | The focus stayed on the row. | It goes to the bill. |

**Not changed.** A list still shows its first 200 invoices. It always said so, and now says where the rest are. Paging through two million would be a new feature.

**Tests.** The last five of `tests/test_settlement.py`, the last of `tests/test_page_areas.py`, `test_a_reload_keeps_the_view_of_the_districts`, `test_nodes_that_answer_are_up_even_if_they_are_not_ready`, and the test of an outage in `tests/test_page.py`.

**Cost.** While a period cannot be reconciled, each bill works out its estimates anew.
