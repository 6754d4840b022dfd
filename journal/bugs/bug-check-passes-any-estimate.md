# A home's check passed any estimate

**Fixed.** `gridsum-meter statement --invoice` exited with 0 for 272 kWh in place of 72, after a display was misread, and for 5,002 kWh in one unmetered interval.

**Found by** an independent test of the clients.

**Cause.** With any unmetered interval, added lines of any size were taken.

**Fix.** It exits with 3, and names the added energy, if that rests on a display or is over three times the home's own mean. The meter cannot know that such a figure is wrong, so it does not exit with 1.

**Test.** `a_home_does_not_pass_an_estimate_that_its_own_figures_do_not_bear_out`.

**Cost.** A rightly read display gives 3 too, as the manual said.

**Rerun.** The case that first showed it passes.
