# While an interval stays undecided, a meter fetches no receipt for an earlier one

**Open.** A meter that lacks two answers asks only about the newer. If that interval is stuck, the older answer does not come, though its totals are out and later readings get their receipts. That breaks [the promise](../../docs/promises.md) of an answer within 60 s. No reading is lost, and no total is affected. `gridsum-meter submit` asks about one reading, and is not affected.

**Found by** [the last check's recorder](../the-last-check-of-the-bad-day.md), in one run on 968bdc65 with intervals of 25 s. Interval 24 was sent into a blackout, and had its totals 21 s later. Interval 25 [waited for a person](bug-forgetful-anchor-waits.md). Five minutes later, all six relayed `gridsum-meter run` and one of six polled meters had answers for 26 to 31, and none for 24. Those that sent to a gateway themselves had it.

**Cause.** Of the readings that can no longer count, `next_reading` in `device/mod.rs` takes the newest, and `has_place_for` gives an older one no place beside it. The older one gets a turn only when the meter gives the newer up, after three minutes. With short intervals that never happens: each live reading displaces the stuck one, which is then chosen again with new patience.

Intervals of 5 or 15 minutes leave time to give up. In the test's world, the older receipt then came 215 s after the next close, and not 35 s.

**Fix to try.** Let old readings take turns, with the one that was tried least recently first. `settle` clears the list of deferred readings at every receipt, so that list cannot hold the order as it is.

**Test.** `an_undecided_interval_keeps_no_older_receipt_from_its_meter` is expected to fail. With intervals of a minute, the older receipt has not come after half an hour. It first shows that the receipt comes if no interval is stuck.
