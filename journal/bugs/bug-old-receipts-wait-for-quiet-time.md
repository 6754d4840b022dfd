# After an outage of over an interval, old receipts come minutes after their totals

**Open.** [The promise](../../docs/promises.md) is an answer within 60 s once the totals are out and five operators are well, plus what a shared link needs. A reading whose next interval has closed meanwhile can wait for several minutes. No reading is lost, no total is affected, and the answer comes by itself.

**Found by** [the last check](../the-last-check-of-the-bad-day.md), as its rule M3, in one run of each case on 968bdc65 with seed 5:

| case | answers that were late | the last, after its totals | allowed |
|---|--:|--:|--:|
| `bad-day-region`, on wide links | 6,879 of 18,750 | 239 s | 60 s |
| `bad-day-carrier` | 3,581 of 19,902 | 421 s | 107 s |

In the first, the old totals came at 900 s, and the live interval's cutoff at 960 s. Three quarters of the old answers had come by 990 s, and 99% by 1,009 s.

**Cause.** Such a reading is *old* (`is_old` in `device/sender.rs`), so every request about it waits for [the budget](../one-sender.md#the-budget). That opens 5 s after the live interval's cutoff, at a random moment, and lets one request leave at a time. So an outage that ends near a close costs a whole cutoff before the first request, even on a link with room. That is by design, since old receipts must not crowd out live readings. The promise was not changed with it.

**Fixes to try.** None has been played.

1. Let a meter that knows of no link ask as soon as its live reading has had a prompt answer. [Untold meters on a full link](bug-untold-meters-learn-late.md) may then lose readings, so play those.
2. Ask about all old readings in one request. That changes the wire format, and does not cure the wait for the first.

**Test.** `after_an_outage_an_old_receipt_comes_within_a_minute` is expected to fail. It has the wait for the quiet time, and not the queue behind it. In that world the receipt came after 79, 86, 153 and 550 s, with cutoffs of 30, 60, 110 and 300 s.
