# last-resort-too-late: a lying relay and a slow network kept out readings that were sent in time

**Fixed.** Once meters used relays under any cutoff, one with 3 to 5 s left gave its first relay half of that. If the relay lied, all other copies left in the last 2.5 s. But a reading that is sent 3 s before the cutoff must count, so those seconds belong to the network.
At 8f8c1c2c a meter with under 10 s left sent to all at once.

**How it showed.** In the case `liars` of [the check](../promise-check.md), the meters' network takes 2.5 s as the last cutoff nears. 22 of the 234 such meters were told `late`.

**Fix.** The last resort begins 3 s before the cutoff at the latest, and all but `f` of its copies leave by then. The others still leave up to 1 s before it, for a path that comes back late. A meter with under 3 s left now sends five copies, where one might have done.

**Test.** `a_report_has_left_for_enough_honest_operators_three_seconds_before_the_cutoff`. The test of short cutoffs had pinned one copy with 2 s left, and now pins one with 3.5 s and five with 3 s.
