# clock-ahead-misplaces-energy: one misdated sample billed a household for another's energy

**Fixed.** One sample that was dated at a coming move stated 1,312 kWh for a household that had used 168, and the invoice was exact.

**How it showed.** As above. One that was dated two days ahead also moved 36 kWh from night to day, and set `over_class`.

**Cause.** A statement kept the first point for each interval, and skipped the true ones until they had caught up.

**Fix.** Where the clock went back, two runs of points claim the same time. The `Sieve` believes the longer, and no point that is dated in the future. It leaves out the other run's points for that time,
and counts all its intervals as lying in gaps, so that the office marks the bill if they are many. It keeps 32 findings, and marks everything after one more. [A clock that is never put right](bug-uncontradicted-clock.md) was marked later.

**Test.** `a_clock_that_shows_a_later_midnight_does_not_bill_the_next_household`, `a_clock_that_is_two_days_ahead_for_a_while_moves_no_energy_between_bands`,
`days_under_a_clock_that_was_an_hour_off_are_stated_as_gaps` and `in_random_lives_each_reading_and_each_figure_is_right_or_missing_or_marked` all failed without the fix. The first two are the cases that showed it, and are now exact.

**Attack.** Five days under a clock that was an hour ahead were stated with only 25 intervals in gaps, if the clock was put right near the period's end. One missed boundary in those days hid them too.
When the clock goes back, the sieve now doubts all since the last gap in which it can have been put forward by as much. `all_the_days_since_a_clock_was_put_forward_are_stated_as_gaps_once_it_is_put_back` failed without that.
The price is that a clock which is wrongly put back may also mark the time since an earlier outage.
That change was then read, and not run. Doubted intervals still count as timed, so it can mark a statement and cannot make one blank.

**Cost.** More bills are marked as estimates. The profile is [read more often](bug-register-dip-billed-again.md).
