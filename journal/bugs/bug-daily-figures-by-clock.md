# daily-figures-by-clock: whoever set the clock got a figure for each day

**Fixed.** A utility that set a meter's clock and invented moves got a statement for each real day, where a stay should have seven.

**How it showed.** Five real days of 48, 96, 3, 144 and 24 kWh came out as five statements with just those figures.

**Cause.** A statement needed only one day of timed intervals.

**Fix.** It needs six. Seven would blank each stay of a week that has one gap, since a meter cannot tell a gap from a clock that was put forward. Timed intervals in a gap count if all of it lies inside the stay, as after a lost page, or while a register was in doubt.
A blank stay's energy is [carried forward](bug-blank-stay-drops-energy.md), with its timed intervals.

The bands were a second road: a clock that let one real day pass in the nights, and skipped the nights of all others, got that day as the night's figure. So only days of which three quarters were timed now count against a band's being thin, and a stay with fewer than five of those has one figure.
A band's figure can still be made of as few as 50 intervals, which the threat model says.

**Test.** `five_weeks_that_pass_in_five_days` is the first reproduction. It failed without the fix, and now gives five blanks. `figures_need_six_days_of_timed_intervals` and `a_clock_that_skips_a_band_gets_no_figure_for_one_day` fail without it too.

**Cost.** A stay of a week with over a day of gaps is blank, as is that of a meter which is fitted in a period's last six days. If it is the household's last, [it stays an estimate](bug-blank-last-stay.md). A meter that misses a quarter of most days has its bands merged.

**Attack.** A week with a band for its weekend, whose Sunday the clock skipped, stated one Saturday's 288 kWh as that band's figure. That is within the 50 intervals that a band is promised, but the guide claimed more, and is mended.
No way to a whole statement of under six real days was found by reading the profile's cuts and overflows. A run of the meter's tests that named each newly blank or merged statement showed that no older test passes only by the new rule.

The rule was weighed against the bug, and stays. The bug let the utility alone read any home by the day, with no limit. The rule makes some invoices shares, all of them marked, and loses energy only in [a stay that cannot be carried](bug-blank-last-stay.md).
With weekly periods its price is high, since an outage of over a day makes shares of two weeks' invoices. A month needs over 22 days of gaps.
