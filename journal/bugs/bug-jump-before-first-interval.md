# A jump before the first interval was believed, and outlived its mending

**Fixed.** If all clocks jumped into the first interval before it had opened, nodes followed at once, and kept that time for 15 minutes after the clocks were mended. Intervals were signed early and empty.

**Found by** an independent test of the core. A jump of 60 s that lasted 3 s cost ten intervals of 10 s.

**Cause.** With an empty disk a node believes a clock that was never set, so any time before the first interval gave way at once, even one that all peers had borne out. The time that it left was not kept.

**Fix.** A time that is borne out gives way only if it is over 12 hours before the first interval. The node then keeps it, and returns to it as soon as the clock does. [A longer jump](bug-day-long-jump-before-first-interval.md) is followed on probation.

**Test.** `a_jump_shortly_before_the_first_interval_is_ignored_like_any_other` and `a_jump_that_passed_for_a_correction_ends_as_soon_as_the_clocks_are_mended` fail without the fix. In the first case every interval is now signed at its cutoff, with all 70 meters.

**Cost.** In those 12 hours, a correction of five or more clocks that were wrong alike takes 15 minutes, or a restart.

**A wrong first form.** It held a restarted node to the time that it had inherited, too. Three tests of `on_time_reports.py` correct all clocks by ten minutes before the first interval and restart, and failed. The tests stand, and a restart again takes on the wall clock there: `a_restart_before_the_first_interval_takes_on_a_corrected_clock_at_once`.
