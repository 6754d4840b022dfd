# blank-last-stay: a household's last stay was estimated for good if it was blank

**Fixed.** If a meter timed less than six days of a stay, and a move, a swap or days without a calendar followed, its invoice stayed an estimate. Readings of the display now settle it, [however short it is](bug-short-only-stay.md).

**How it showed.** It is what is left of [blank-stay-drops-energy](bug-blank-stay-drops-energy.md). A week of 3,360 kWh with the reader unplugged, and then a move, was stated as nothing.

**Cause.** A blank stay's energy is carried into the same household's next statement, and there is none that is that household's alone and follows at once.

**Tried.** A meter was built that gives figures for any stay that a move ends. It stated the 3,360 kWh. But `five_weeks_that_pass_in_five_days` then got single days' energy out of it, so it was undone.

No fix in the meter keeps the other promises. The energy can go into a statement of its own, into the next household's, or into an earlier one.
The first is [daily-figures-by-clock](bug-daily-figures-by-clock.md): a meter sees the same samples whether a week passed while it was off or its clock was put forward, and a move is only the utility's word.
The second bills the next household, and the third is the first again, by subtraction.
Proof that a week really passed would not do, since the utility can cut the power for six days of it.

**Fix.** The office takes opening and closing figures from the display, and [settles the estimate with them](../displays.md).

**Test.** `the_energy_of_a_households_last_stay_is_billed_though_little_of_it_was_timed` bills the 3,360 kWh, where the estimate was 672. `a_swap_is_settled_by_the_old_display_alone` does the same for a swap.
`a_households_last_stay_is_blank_if_little_of_it_was_timed` pins that the meter still states nothing.

**Cost.** Somebody must read the display when a household or a device comes, and when it goes.

**Attack.** The argument was read, and holds for a household's only stay. A gap whose length the uptime confirms is no way out: a host on a battery sees just that when the utility cuts the power.
A later stay could join the one before it, but only if every statement waited until the next had six timed days. That would hold up all bills for a week, and was not built.
The bug is wider than it was first listed. A move that cuts no stay drops what is carried though both households have days in other statements. And a last stay with one to six timed days was stated before the rule of six days, so that rule made this bug larger.
A second reader found no simple cure: the meter's figure for a stay is all that could make its invoice exact, and that figure is the leak.
