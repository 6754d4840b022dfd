# A limit on open rounds

**Current.**

A node opened a round for every overdue interval within the notice, and [a long notice killed every node](bugs/bug-unbounded-rounds.md).

| option | why not, or why |
|---|---|
| Limit the notice in the terms. | A committee cannot change its notice, so one that has a long one could no longer load its own file. |
| Open only the 64 intervals from the oldest unpublished one. | One stuck interval would hold up all totals after 64, where a long notice lets them go on. |
| Give rounds tasks in place of threads. | Each still holds files, an engine and a table of all meters. |
| **Open the 64 oldest unpublished intervals.** | Chosen. A stuck interval takes one place, and all operators work on the same intervals. |

Reports for an interval without a round already waited on the disk, so the limit needed no new way to keep them. 64 is 16 hours of quarter hours, and five times the default notice.

Published rounds stay 10 s to answer meters, which is hundreds of them while a node catches up. So those beyond the newest 64 go as soon as their lists are on disk. The two have separate limits, or published rounds that wait for their lists could keep out the interval whose totals would let them be pruned.

**Measured,** with four real nodes, a notice of 35,002 and 2,000 intervals of 50 ms overdue. They ran as a user of their own, under a cap of 1,200 threads that was first shown to bind, on four busy cores.
Without the limit all four had died within 6 s, for want of a thread. With it each had 168 to 276 threads for the 33 s of the run, and they published 351 intervals. That run had no readings.
An outage of 19 hours, as first planned, opens no round for a long time, since nodes then doubt their clocks.
