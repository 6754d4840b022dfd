# uncontradicted-clock: a wrong clock is believed while the meter hears no operator

**Fixed.** If a meter's clock was set hours off while it could not hear the operators, energy was billed in the wrong bands, or to the wrong household, and the invoice could be called exact.

**How it showed.** It is what is left of [clock-ahead-misplaces-energy](bug-clock-ahead-misplaces-energy.md) and [misdated-hours](bug-misdated-hours.md). A new meter also loses its first energy if its clock goes back before the period, and then runs on past its first points.
No reading is affected.

**Cause.** In the load profile, a clock that is put forward looks like a gap. Only the operators' word tells the two apart.

**Fix.** At each boundary the meter holds its clock against the uptime, and adds up the steps. From a sum of over 3 minutes, or the operators' contradiction, the clock is in doubt, and each point is marked. The doubt outlasts an outage and a boot.
It ends when a fresh word of the operators confirms the clock, for which the meter keeps asking, or when the steps that alone caused it are undone.
The wrong side of a step may be the earlier one. So if the time before was not confirmed, the doubt also [counts as a contradiction](bug-gap-hides-leap-in-parts.md), which marks the stays that are still to be stated.
[A clock that is wrong from a boot on](bug-clock-wrong-from-boot.md) is left.

**Test.** `a_clock_that_stays_ahead_moves_no_energy_between_bands_unmarked`, which is the first reproduction, `a_step_of_the_clock_marks_the_unconfirmed_week_before_it`,
`a_clock_is_in_doubt_from_a_step_or_a_contradiction_until_the_operators_confirm_it` and `the_weeks_of_an_outage_are_marked_if_the_operators_then_contradict_the_clock`. All fail without the fix.

**Cost.** A home whose clock is put right in an outage has its right bills marked until the operators are heard. The outbox's record has up to 36 more bytes.

**Attack.** Random steps both ways, with restarts and boots, found nothing. [A boot between two opposite steps](bug-boot-hides-clock-step.md) broke it, and is fixed.
