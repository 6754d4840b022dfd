# waiting-reports-lost-at-restart: a node without its roster loses what waits when it restarts

**Fixed.** Reports that had reached a newcomer on time, before it knew of its adoption, were removed from its disk when it restarted. Up to 16,383 that waited at any node without a roster were never written. If that node was one of only three to have them, they could be told `late`.

**How it showed.** In two tests of a worker: a newcomer's file was gone after a restart, and four reports that waited past their cutoff were not admitted after one.

**Cause.** The courier starts before the operator's approvals are read, and so took a newcomer for a worker that serves in no committee. Unchecked reports went to the disk only in whole files.

**Fix.** Nothing is removed for that reason until the approvals have been read. If there is still no roster at the cutoff, the rest are written too. Before the cutoff their meters send them again.

**Test.** `a_newcomers_waiting_reports_outlast_a_restart` and `reports_that_wait_unchecked_outlast_a_restart`. Both fail without the fix.

**Cost.** One more file for each interval in which a node has no roster.

**Attack.** Only read. Nothing that came after the cutoff waits, so a stranger gets no more files by it. Every worker is told of its approvals, also if there are none, so nothing is kept for good.
