# leap-across-period-end: a leap that was undone after the period was billed as exact

**Fixed.** A register that read too high from before a period's end until after it gave a wrong invoice that was marked exact, or had an honest meter called over its class.

**How it showed.** In random towns of real meters: an exact invoice of 81.60 EUR for 81.30 (seed 242), and a verdict of `over_class` (seed 131).

**Cause.** Where a register falls, the sieve leaves out the fewer points. Those were the true ones after the fall, or the profile had none of them, so the leap stayed in the statement, and the gap fell to the next period.

**Fix.** The meter remembers a fall also after the register has returned, or its device has been replaced. Each earlier step that rose by as much as the fall is counted as lying in a gap, which marks the bill. Of more than four falls, the deepest that has returned is forgotten first.

**Test.** `a_leap_that_a_fall_undoes_after_the_period_is_not_stated_as_exact`, and both seeds in `each_figure_of_a_town_of_real_meters_is_its_true_energy_or_is_marked`. The seeds fail without the fix, and seed 131 also if a change of device forgets the falls.

**Cost.** A small dip marks each stay that is still to be stated and has a step as large. The outbox's record has nine more bytes for each fall, and keeps up to four.

**Attack.** Two other roads to an exact, wrong invoice were run, and both were real: [leap-in-parts](bug-leap-in-parts.md) and [undercut-boundary-billed](bug-undercut-boundary-billed.md). Which of five falls is forgotten was only read.
