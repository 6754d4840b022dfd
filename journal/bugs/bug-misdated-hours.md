# misdated-hours: a clock that stayed wrong gave wrong readings and unmarked bills

**Fixed.** If a meter's clock was off and nobody put it back, its readings could be counted in other intervals, and its energy was billed in the wrong bands with no mark. Rows of CSV that were dated up to an hour ahead were signed when their time came.

**How it showed.** It was most of [uncontradicted-clock](bug-uncontradicted-clock.md).

**Cause.** Nothing but the clock itself could contradict the clock. A row from the future was taken for a recording.

**Fix.** A reading needs [the operators' word on the time](bug-banked-reports.md), whether or not a server answers in time or the program restarts. A point of the load profile is marked if that word is over a fifth of an interval from the clock,
and its interval is stated as lying in a gap. A word can be old, so it shows that a clock is ahead only if it has just overtaken an earlier one. An outage therefore marks nothing.
A sample that is dated ahead by more than the tolerance is skipped. Only a trial, whose intervals are under a minute, still waits for it.

**Test.** `the_hours_in_which_the_operators_contradict_the_clock_are_marked_in_the_statement`, `an_outage_marks_no_hours`, `a_reading_that_was_taken_too_soon_is_not_sent_when_its_time_is_confirmed` and `a_row_that_is_dated_ahead_is_skipped_except_in_a_trial`.
The first fails without the mark.

**Cost.** Whoever delays a meter's words on the time by minutes can have its bill marked, though no figure changes. The load profile has one more bit in a point's first byte.

**Attack.** Only read. Nothing unmarks a contradicted hour but withholding the word, which was [closed later](bug-uncontradicted-clock.md). Two gateways whose old times differ in age can have one interval of a right bill marked after a boot in an outage.
