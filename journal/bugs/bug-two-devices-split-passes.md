# two-devices-split-passes: a device and its replacement split the honest operators

**Open.** In an overlap, two liars can drop a replacement's reading that reached three honest operators on time, if the other two heard only the old device. That breaks P10. Without an overlap the old device's reports are refused.

**How it showed.** In the simulator the replacements reached three honest operators, 0 to 0.9 s before the cutoff. All three meters were on no list, in both intervals of the overlap. Sent 12 s before the cutoff, none was lost.

**Cause.** An operator passes one report for each meter. At the cutoff, two honest ones pass the old device's, since they have not yet fetched the new one's. Neither report gets five passes unless the liars help. The totals are exact, and no meter is told `saved`.

**A fix** would give each row a pass of its own, and let the list prefer the present row. A report under a former row could then be acked only from the list. That changes the lanes' rules and the formal model.

**Test.** `a_replacement_that_reaches_three_honest_operators_counts_though_the_others_hear_the_old_device`, which is expected to fail.
