# dawdle-beside-far: the wait for a lagging peer let liars make totals late

**Fixed.** With two million meters and an operator a second or more away, liars that said they were still checking could make totals up to 6 s late that had been in time.

**How it showed.** In the simulator of load, once that lie was added to the bulkiest attacks. In seconds from the cutoff, of 60 allowed:

| the far operator | without the lie | with it | with it, fixed |
|---|--:|--:|--:|
| `graft`, 1 s away, syncs of 0.7 s | 55 | **62** | 55 |
| `graft`, 1.5 s away | 58 | **65** | 58 |
| `haul`, 1.5 s away | 59.6 | **66** | 59.6 |
| `graft`, 0.5 s away, syncs of 0.7 s, a tenth of the meters send to it alone | 56 | 57 | 57 |

**Cause.** [The wait of 9 s](bug-slow-lone-holder.md) came on top of the time that liars can make a far operator spend on fetching.

**Fix.** The 9 s hold only while every lane that has settled did so within 0.75 s of the operator's own checks. A far operator's lane cannot, and no liar can make it seem to.
While that lane is unsettled, silent liars could have had it waited for anyway. The wait of twice one's own lag stays.
A shorter wait for all would have had to be under 3 s, and so would have lost the far holder.

That test of lateness [has since given way](bug-late-lane-ends-the-wait.md) to a measure of distance.

**Test.** `liars_that_say_that_they_are_checking_make_no_total_late_beside_a_far_operator_with_a_slow_disk` is the first row, which was run with and without the fix. `a_dawdler_is_not_waited_for_once_another_lane_has_settled_late` has the rule.
Just inside the 0.75 s, at 0.65 s away and behind a link of 300 Mbit/s, `haul` with the lie takes 54 s.

**Cost.** Of two operators that lag by different amounts beside prompt peers, the slower is no longer waited for. That widens [stalled-lone-holder](bug-stalled-lone-holder.md). A liar can end the wait in the same way.

**Attack.** Only read, and no later total was found. The new rule can only shorten the wait, and a liar cannot make a late lane seem prompt. The figures were not measured again.
