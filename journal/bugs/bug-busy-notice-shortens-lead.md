# Just after three changes, a swap's overlap begins too late for an early visit

**Open.** If a swap is planned only five hours ahead, just after three other changes, its new device may not count from an hour before the visit, so an early visit loses its first readings. Plan it seven hours ahead.

**Found by** an independent test of the fixes to gateways and the roster. Homes were enrolled in intervals 2, 4 and 6. A swap for 28 held from 26 and not 24, and one reading was lost.

**Cause.** Undated rows may take all three turns of a notice, and the swap's lead shrinks until one is free. A row is named only if it holds after its date.

**Not fixed.** To space undated rows a third of a notice apart would keep a turn near. But new homes would then wait up to three intervals longer, on every day, and `roster change` could still take the turns. It was not tried.

**Test.** `a_lone_visit_that_is_planned_just_after_three_changes_may_be_an_hour_early` is expected to fail.
