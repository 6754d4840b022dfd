# band-of-one-evening: with five-minute intervals, a bill could show a single evening

**Fixed.** A band needed 50 intervals, whatever their length. At five minutes that is 4 hours and 10 minutes.

**How it showed.** A calendar with a band from 17:00 to 22:00 of one day got a figure of its own. So did a longer band that was filled up with a power cut, or with nights in which the register stood still.

**Cause.** The floor was chosen for quarter hours, and written as a count.

**Fix.** It is 12.5 hours too: in what an operator consents to, in the meter's merging of thin bands, and in what the office believes.

**Tests.** `a_band_of_fifty_short_intervals_gets_no_figure`, `a_band_of_one_evening_and_a_power_cut_is_merged` and `a_band_in_which_the_register_moved_for_under_twelve_and_a_half_hours_is_merged`. Each failed with the former meter.

**Cost.** A peak of under 12.5 hours in a period cannot have its own price, at any length of interval.
