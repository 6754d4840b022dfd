# While an interval stays undecided, a meter fetches no receipt for an earlier one

**Fixed.** A meter that lacked two answers asked only about the newer. If that interval was stuck, the older answer did not come, though its totals were out. Old readings now take turns.

**Found by** [the last check's recorder](../the-last-check-of-the-bad-day.md), in one run on 968bdc65 with intervals of 25 s. Interval 24 was sent into a blackout, and had its totals 21 s later. Interval 25 [waited for a person](bug-forgetful-anchor-waits.md). Five minutes later, all six relayed `gridsum-meter run` and one of six polled meters had answers for 26 to 31, and none for 24. Those that sent to a gateway themselves had it.

**Cause.** Of the readings that can no longer count, `next_reading` in `device/mod.rs` takes the newest, and `has_place_for` gives an older one no place beside it. The older one gets a turn only when the meter gives the newer up, after three minutes. With short intervals that never happens: each live reading displaces the stuck one, which is then chosen again with new patience.

Intervals of 5 or 15 minutes leave time to give up. In the test's world, the older receipt then came 215 s after the next close, and not 35 s.

**Fix.** The device remembers the old reading that it asked about last, and goes on with the next older one, and after the oldest with the newest. No old reading displaces another.

**Test.** `an_undecided_interval_keeps_no_older_receipt_from_its_meter`, which was expected to fail.

**Cost.** None. A turn lasts until the next live reading, or three minutes, so with long intervals the older receipt [is still late](bug-old-receipts-wait-for-quiet-time.md).
