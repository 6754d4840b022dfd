# A household's only stay of under six days could not be settled by its display

**Fixed.** Its row was refused, so it stayed a marked estimate. The manual called that a limit.

**Found by** an internal review of the limits.

**How it showed.** By reading.

**Cause.** The office kept no figure that a meter would not state. But the utility has read that one already.

**Fix.** A shorter row is taken if a move or a change of key is recorded for both its days. The first design took any. An internal review showed that a slip in a silent meter's date would then put eleven days' energy into one, and the other ten would be estimated on top. A second review found that one change of key could stand for both days, so the closing one must be later than the opening day.

**Test.** `a_row_of_a_few_days_settles_a_households_or_a_devices_only_stay`.

**Cost.** The office then holds a home's energy of a few days.
