# margin-on-readers-word: the margin rested on the reader's word in the API and on the page

**Fixed.** The API and the page gave a margin that was far too narrow if a reader said that a district with an industrial meter had only homes. So did `gridsum totals --follow` for a meter that was enrolled after its start.

**How it showed.** It was what was left of [margin-unchecked](bug-margin-unchecked.md).

**Cause.** A total does not show the classes of its meters, and these readers did not read the roster.

**Fix.** The API goes through the first roster once, row by row, and then through each adoption as it comes (`industry.rs`). A row that has ever had an industrial meter gets no margin, and without the roster `homes_only` is an error. The command checks again whenever the roster changes. The page shows a margin only if more operators' APIs give one than may lie.

**Test.** `no_row_has_a_margin_where_the_roster_has_an_industrial_meter`, `test_the_page_gives_no_margin_where_the_roster_has_an_industrial_meter_whatever_two_operators_say` and `a_command_that_follows_totals_gives_no_margin_once_an_industrial_meter_is_enrolled`. Each fails without the fix.

**Cost.** The first request with `homes_only` waits for one reading of the roster and its history, and holds one adoption in memory at a time. A command that follows totals downloads both again at each change. While its box is ticked, the page asks each operator once an interval, or twice a minute until three agree.

**Attack.** Read, and not run. A command that follows totals with `--homes-only` now ends with an error if the roster or its history cannot be had just when the roster changes. Two first requests with `homes_only` can hold both of a server's threads for look-ups while it reads the roster, and a damaged roster is read again for each. The first two were then run, and are fixed: [follower-ends-on-one-fetch](bug-follower-ends-on-one-fetch.md) and [roster-holds-lookups](bug-roster-holds-lookups.md).
The expected failure in `estimate.rs` was removed, since that function still believes its caller. The three tests above ask the same of the API, the page and the command, so they are as strict. The API's fixture gives the older tests what it gave before.
