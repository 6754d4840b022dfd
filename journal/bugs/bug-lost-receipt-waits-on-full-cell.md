# On a full cell, a meter whose receipt is lost can wait over a quarter of an hour for it

**Open.** With 37.5 kbit/s for each 1,000 meters and intervals of five minutes, about one reading in 1,000 has no final answer 900 s after the last cutoff. The promise for that link is 892 s. Totals are not affected, and the meter keeps asking.

**Found by** `gridsum-lab check`, which every record of `cell-37` had failed. In a run of 968bdc65 that was played to its end, the only broken rules were `final-answer`, for 5 of 4,476 readings, and `uncounted-is-told`, for one of those. Two later runs of nine intervals broke only the first, for 25 of 26,856, and their slowest answer came 2,587 s after its close. Earlier runs had also been cut short. The check is right.

**Cause.** A receipt is lost, or is still queued at the next close. Its reading is then *old*, and each request about it waits for [the budget](../one-sender.md#the-budget). That is sized for the day when every meter has old readings: on this link it buys one parcel and its answer in about three intervals. One more loss then uses up the promise.

A capture showed a second way. A probe was told that the receipt was ready, and the poll then waited 213 and 318 s for the budget. By then the gateway had forgotten the receipt, and said `missing`. The parcel had to wait in turn.

**Tried.** [Two tries on credit](../../experiments/old-receipts-on-credit.patch) for every old receipt left none of 18,000 readings unanswered in the model, where 9 were. But after an outage every meter then exceeds its share. On the one seed that was played, the second interval after it lost 7 of 1,000, and not 4. So it was not kept.

**Fixes to try.**

1. Ask about an old reading with its parcel. That is shorter than a poll, and needs no memory at the gateway. It cures the second way only.
2. Give that credit only to a meter whose one old reading was acknowledged in its window. After an outage few meters are such. But requests that crowd out the time [cost readings](../a-cells-quiet-time.md), so it must be played with a gateway that stalls.

**Test.** `all_of_them_within_a_quarter_of_an_hour_of_the_last_cutoff` is expected to fail. Its gateway forgets nothing, so it has the first way only.
