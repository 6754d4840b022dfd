# blank-stay-drops-energy: the energy of a blank stay was never billed

**Fixed.** If a meter timed too little of a stay, its statement was blank and the stay was estimated. The energy that the registers counted meanwhile was in no later statement, so the estimate was never corrected.

**How it showed.** Three weeks of 672, 3,360 and 672 kWh, with the reader unplugged in the second, were stated as 672, nothing and 672.

**Cause.** The profile's anchor moves past a stay even if its statement has no figures.

**Fix.** The meter keeps a blank stay's energy beside its statements, and spreads it evenly over the next stay, whose statement says how many intervals it carries. The office gives each stay its share in place of the estimate, and marks both invoices.

| it must never be | so |
|---|---|
| billed twice | It leaves the meter's record in the write that stores the statement. The later stay is billed only its own share, also while the office lacks the blank. A credit for the estimate was rejected, since estimates shift from run to run. |
| billed to the next household | Nothing is carried past a move. The signed call says since when the household has lived there, which covers moves that cut no stay. A move that is recorded after the call is apportioned and marked, as ever. |
| revealed | It gets no figure of its own, and is stated only with six days of timed intervals. A share of a gap is no cover for it. |
| a way for a new key to state the past | A blank gets its share only if one key states both periods. |

[A household's last stay](bug-blank-last-stay.md) has no next one.

**Test.** `the_energy_of_a_blank_stay_is_in_a_later_statement` is the first reproduction. It failed without the fix, and now gives 672, nothing and 4,032. `energy_that_is_carried_is_billed_once_and_on_its_own_days` has the office's side, on both databases.
`in_random_weeks_all_energy_is_stated_once_and_each_figure_holds_six_real_days`, `no_power_cut_and_no_lost_record_drops_what_is_carried_or_states_it_twice`, `nothing_is_carried_past_a_move_or_past_days_without_a_calendar` and `a_share_of_a_gap_does_not_hide_what_is_carried` attack the meter's.

**Cost.** A statement grows by 4 bytes, a call by 8, and the meter's record of statements by 40. The invoice after a blank stay is a share, and so is marked. The utility must run the blank's period again to correct its estimate.

**Attack.** Someone who did not write the fix ran odd pairs of stays through the office, and found three bugs, which are fixed: [shelf-time-takes-share](bug-shelf-time-takes-share.md), [short-next-stay-drops-carry](bug-short-next-stay-drops-carry.md) and [share-accuses-district](bug-share-accuses-district.md).
All 40 seeds of `however_the_clock_jumps…` now state their marked interval exactly once. Moves on each side of a period's end, new keys, lost records and the subtraction of a gap's rate were only read. No way was found to an exact invoice that is wrong.
A move that is recorded after the call gives the new household a share of what was carried. That invoice is marked.
