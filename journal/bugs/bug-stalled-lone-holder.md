# stalled-lone-holder: a reading that only a stalled operator holds is left out

**Open.** If a reading reached just one operator, its meter sends no more, and that operator hands nothing over in time, the reading is left out and told `late`. Peers wait 9 s after the cutoff, and up to 20 s while readings keep coming, but not for one that has been silent for 2.5 s. It was never saved. Give every node the cores of the sizing table.

**How it showed.** It is what [slower-lone-holder](bug-slower-lone-holder.md) leaves. In the test, the only holder runs no job for 30 s, so it neither checks a report nor reads one for a peer.
A backlog of other reports no longer matters. What does is a holder that is stopped or cut off, or has more lone reports than can be checked and fetched in the wait.
It needs one job to check them and one to read them for a peer, or three for that beside two liars.
A committee that is starved as a whole does the same. In [the check of the promises](../promise-check.md#on-starved-cores) all seven lanes ended 18 to 26 s after the cutoff, and four lone readings missed the seals by under a second.
In [the last check](../the-last-check-of-the-bad-day.md#what-broke), nearly full cores and a holder half a second away left out 252 in `far-rush`. That had [another cause](bug-late-lane-ends-the-wait.md), which is fixed.

**Cause.** The wait for a peer that says that it is still checking has an end.

**Tried.** Checking such reports first, which was kept. No fix is possible for a holder that hands nothing over in time, and no longer wait fits the deadline.
Take a run in which the holder is honest and its report leaves it only after the deadline, and one in which it lies, says the same, and has no report.
Its peers see the same in both. In the second they must publish by the deadline, so in the first they do too, without the report.
Only the length of the wait is a choice. Liars can use up all of it and then their views, and beside far operators [a wait of 10 s took that to 58 s of the 60](bug-slow-lone-holder.md).

A holder that was only slow [answered too late](bug-slow-holder-answers-too-late.md), which is fixed. To have a holder name its lone reports unchecked was tried there, and was not kept.

**Test.** `a_report_that_reached_only_an_operator_that_lags_by_half_a_minute_counts` is expected to fail.

**Cost.** None.

**Attack.** The argument did not cover a holder that could still hand a report over, but not check it or reach the request in time. That is the case that was fixed. Serving peers before all checks without a bound would let liars starve an operator that is needed.

**Closed as a limit.** An unsaved reading is owed a place only if three honest nodes had it by the cutoff, or, with no liar, one faultless node, while at most 0.5% of the meters die mid-send. [The limits](../../docs/limits.md) say what to do. Nothing in the product changed. What was expected to fail now passes, and pins the edge: `a_report_that_reached_only_an_operator_that_lags_by_half_a_minute_counts` became `a_report_that_reached_only_an_operator_that_lags_by_half_a_minute_is_left_out`.

**Open again.** The totals have 60 s, and the wait uses 9. [It now uses up to 20](../seal-wait.md#using-the-time-that-the-deadline-leaves) for a holder that hands reports over. One that does not is still a dawdling liar to its peers, so each further second for it is a second that a liar can add to every close.
A flat 20 s was tried, and made totals late from 0.75 s away. The test has its first name again, and is expected to fail.
