# Under a long cutoff, a later interval's energy could be signed as an earlier one's

**Fixed.** Whoever held a meter's clock back could have a reading taken as late as the cutoff allowed, and counted. Meters from before this fix still can be made to.

**Found by** an internal review of totals for late readings. With a cutoff of six hours, 4,500 Wh were signed for an interval that used 900.

**Cause.** Signed times are only a lower bound.

**Fix.** [Fresh times](../fresh-times.md) give an upper one.

**Test.** `under_a_cutoff_of_six_hours_no_later_energy_is_signed_in_time_to_count` and `nor_is_it_if_a_true_answer_is_held_back` fail without the fix. `under_a_long_cutoff_a_meter_gets_fresh_times_by_every_route` has real nodes and a gateway.

**Cost.** None at ordinary cutoffs. At long ones a meter asks for the time every 45 minutes even if its receipts are prompt, and signs nothing until nodes and gateways are upgraded. A plain `submit` that comes over 120 s after the close is no longer counted there.
