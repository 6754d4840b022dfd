# pages-small-faults: the two pages have small faults of layout, focus and wording

**Open.** None gives a wrong figure in the commands.

**Found by** an independent test of d9c22dcf in Chromium. No fix has been tried.

| page | fault |
|---|---|
| control room, 390 px wide | A tap on a substation shows the tip of one of its feeders. |
| control room | With Shift+Tab, some focused rows lie under the table's header. Typing a district's name adds three entries to the history. |
| settlement, 390 px wide | The amounts in "Corrected by display" are off the screen, and nothing shows that the table scrolls. |
| settlement | A reload or Back loses the chosen list. Shift+Tab from an invoice goes to the last row. Enter on a download drops the focus. |
| settlement | With a district chosen, a broken tariff shows "There are none." for 3 s before its alarm. The open period counts silent meters before any statement is due. |
| settlement | A bill names its tariff by its whole path. PostgreSQL's errors are shown twice. |

**Test.** The expected failure is `test_the_chosen_list_of_invoices_outlasts_a_reload`. The others have none.
