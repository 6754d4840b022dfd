# A meter that skipped a reading asked for the time in the next window

**Fixed.** On a tight link, a meter that was posted no reading for an interval did not renew its time in that interval. If the time ran out then, it asked in the next window, and on a full cell each such request pushed out another meter's reading.

**Found by** counting the requests in each window of the model of whole devices. With no drop in the quiet time before, 11 to 20 of 1,000 meters still asked: a third of those that had been silent.

**Cause.** A device looks only at the next close. If that one was dated it set no timer, and relied on the next sample or reading to call it.

**Fix.** On a tight link it asks to be called at each close. Such windows then had 0 or 1 request.

**Test.** `a_full_cell_that_meets_a_handover_all_at_once_loses_one_reading_in_200_at_most_and_gets_its_receipts`, in which one meter in 25 is silent in each interval.
