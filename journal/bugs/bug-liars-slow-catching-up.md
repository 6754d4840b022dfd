# liars-slow-catching-up: two liars made a meter late that had slept through many rotations

**Fixed.** A meter that started at a close, twelve rotations behind, missed the cutoff if two operators sent their handovers slowly.

**How it showed.** In a test of the fix of [rival-handover-takes-meters](bug-rival-handover-takes-meters.md), which takes three turns for each handover in place of one.

**Cause.** The turns went on round the committee, so the liars had 20 s for every five honest turns.

**Fix.** After a handover, the sources that have just served it in a row are asked first. Beside two liars, three honest operators are always neighbours.

**Test.** `two_liars_do_not_make_a_meter_late_that_slept_through_twelve_rotations` tries each distance between the liars and each start, and fails without the fix.

**Cost.** None.

**Attack.** By reading, going back by the streak skips no source and keeps no offer, so it gives a rival nothing.
Liars that serve one handover and dribble the next make no meter late: `two_liars_that_dribble_only_some_handovers_do_not_make_a_meter_late_either`. Those that serve every one slowly did: see [slow-servers-keep-their-turns](bug-slow-servers-keep-their-turns.md).
