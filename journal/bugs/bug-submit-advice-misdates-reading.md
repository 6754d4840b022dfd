# `submit` advised naming the interval that a wrong clock had chosen

**Fixed.** With a clock 110 s ahead, it rightly signed nothing, but said to run it again with `--interval 11`. That signed 700 Wh into an interval in which the home used 1.

**Found by** an independent test of the clients. The advice came with the fix for [submit-again-counts-twice](bug-submit-again-counts-twice.md).

**Cause.** `--interval` waives the operators' word on the clock, and three messages offered numbers that rested on the clock alone.

**Fix.** Only an interval that is signed for is advised. A retry after a later close whose reading is still unsigned ends with 2, since it may never be dated, and held up all later commands.

**Test.** `an_interval_that_a_wrong_clock_has_chosen_is_never_advised_and_holds_up_one_command` fails without the fix.

**Cost.** Whoever must name a new reading's interval has to work out its number.

**Rerun.** The case that first showed it passes.
