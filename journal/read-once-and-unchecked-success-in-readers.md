# Values that are read once, and success that is not checked: readers and the office

This is current. Two mistakes made many bugs of d9c22dcf, so the readers, the pages and the office were searched for both, by reading.

## A value is read once, and later changes

| who | value | result |
|---|---|---|
| the hosted page | its areas and its committee | [Fixed](bugs/bug-open-readers-keep-old-areas.md). |
| `totals --follow`, Python's `follow` | the file of areas | Fixed with it. |
| the feed | the same | It was read again already. |
| the page | operators, their addresses, and the cutoff | They follow each handover. The page keeps only the first close and the interval's length, which no handover changes. |
| Python's `follow` | the cutoff | It takes that of the interval's own committee. |
| `totals --follow --homes-only` | the districts with industry | They are read again with each roster, and now with each change of the areas. |
| the settlement view | the tariff and the contracts | They are read for each answer. |
| the office | whether its journal is sound | It was read daily, but [nothing acted on it](bugs/bug-damaged-journal-serves.md). |

## Success is reported without a look

| command | result |
|---|---|
| `office moves --undo`, `office displays --undo` | [Fixed](bugs/bug-undo-forgets-nothing.md). |
| `office moves`, `office displays` | They count rows that are recorded now or were before, which is true of both. |
| `office export` | [Fixed](bugs/bug-export-drops-unknown.md). |
| `office invoices` in a running period | [Fixed](bugs/bug-running-period-is-billed.md). |
| `calendar review`, `calendar approve` | [Fixed](bugs/bug-holiday-band-ends-calendars.md). |
| `districts` | [Fixed](bugs/bug-planner-drops-planned-switch.md). It now reads back what it is about to write. |
| `totals --follow`: "will be printed if it is ever published" | [Fixed](bugs/bug-follow-never-prints-slow-gap.md). |
