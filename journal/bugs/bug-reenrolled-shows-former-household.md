# reenrolled-shows-former-household: a household whose meter is enrolled as it moves in can be shown the one before

**Fixed.** If a meter was off the roster until the day on which a household moved in, and its statement left some of that household's time out, the estimate for that time followed what the former household took.

**How it showed.** In an attack on [estimate-shows-former-household](bug-estimate-shows-former-household.md). The newcomer's day without samples was estimated at 100 kWh after a week of 700, and at 200 after one of 1,400.

**Cause.** A move at the start of an enrolment does not cut the stay. So the stay begins before the move, and `Estimator::estimate` takes the past for its own.

**Fix.** The past counts as the household's own only if the meter was also enrolled before the move.

**Test.** `a_household_whose_meter_is_enrolled_as_it_moves_in_is_not_shown_the_one_before` failed without the fix.

**Cost.** None so far.

**Attack.** Only read, for a move before the enrolment, in an earlier period, and between two enrolments. The past is not used in any of them.
