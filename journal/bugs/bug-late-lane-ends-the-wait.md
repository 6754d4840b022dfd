# late-lane-ends-the-wait: one operator's lag ended the wait for another's readings

**Fixed.** Readings that had reached only a slow or far operator were left out and told `late`, with nearly a minute to spare, whenever another operator had been over 0.75 s late too. None was saved.

**Found by** [the last check](../the-last-check-of-the-bad-day.md#what-broke). In `far-rush`, on busy cores, peers sealed 3.7 s after the cutoff and the holder was done at 3.9 s, which cost 252 of 367 readings. It had been put down to [stalled-lone-holder](bug-stalled-lone-holder.md).

**Cause.** The wait of 9 s [was dropped beside a far operator](bug-dawdle-beside-far.md), and a lane that settled late was taken for the sign of one. Busy cores and full links make lanes late too, and it is they that make lone holders.
The wait also ended at 9 s while a holder was still handing its reports over.

**Fix.** Distance is now measured, as the least round trip in the interval. And the wait goes on for as long as it brings readings, up to 20 s. [The journal](../seal-wait.md#using-the-time-that-the-deadline-leaves) has the rule and its trials.

**Tests.** `a_holder_is_waited_for_though_another_operator_has_lagged_too` and `a_holder_is_waited_for_beyond_nine_seconds_while_that_brings_readings` fail without the fix.
`reports_that_are_handed_over_put_the_limit_off_only_into_time_that_the_deadline_leaves` and `nor_do_they_beside_one_that_is_two_seconds_away` have the bounds.

**Cost.** Nothing beside operators that are dead, or that lie without asking for time. A liar that asks for time now gets its 9 s beside a busy operator too, and one that also hands over a new report every 3 s gets up to 20 s.

**Replayed.** `far-rush` kept every promise, in one run beside a build. But so did a run without the fix, since the case strikes a race.

**Attack.** An independent test found that a near operator which returned from a pause after the cutoff passed for far, and so ended the wait. Its first answer had been timed with its absence, and one that had not answered yet counted as far.
A peer is now not timed for 10 s after a silence of 2.5 s, and one that has not been timed counts as near. `nor_is_one_that_returns_after_the_cutoff_taken_for_far` fails without that.
To go by the nearest five was not chosen, since liars can be among them and then leave the far one to be needed. The price is that a far operator which only returns at the cutoff does not shorten the wait.

It also found that with a mesh's cutoff of 110 s, a stalled operator beside one half a second away brought the totals 2 s late: the room was reckoned from 20 s, where only 10 are left. It is now reckoned from whichever is less. The test of the limit has that row.

Played again on real nodes, the first counted all 301 readings, and the second had its totals 111.8 s after the close.
