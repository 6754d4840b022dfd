# Just after three changes, a swap's overlap began too late for an early visit

**Fixed.** If a swap was planned only five hours ahead, just after three other changes, its new device did not count from an hour before the visit.

**Found by** an independent test of the fixes to gateways and the roster. Homes were enrolled in intervals 2, 4 and 6. A swap for 28 held from 26 and not 24, and one reading was lost.

**Cause.** Undated rows may take all three turns of a notice, and the swap's lead shrinks until one is free. A row is named only if it holds after its date.

**Fix.** Since [a worker's seats are bounded by themselves](bug-second-stolen-key-waits.md), nodes let a swap wait for no turn either, and the plan gives it the interval that it needs. Visits within an hour still share a change. `roster sync --follow` holds undated rows back for a turn itself, so that undated swaps do not make a change in every interval.

**Test.** `a_lone_visit_that_is_planned_just_after_three_changes_may_be_an_hour_early`, which was expected to fail.

**Cost.** A notice may have more than three changes, each of which costs a worker a scan of the roster and a file of pads.

**Rerun.** The case that first showed it passes.
