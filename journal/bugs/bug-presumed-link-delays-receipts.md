# A presumed link delays receipts

**Fixed.** For two or three days after an outage, or a long search for the time, a meter on a link of its own fetched old receipts minutes apart, and not within the promised 60 s. No reading is lost.

**Found by** an independent reading of [presumed links](../presumed-links.md), which cause it.

**Cause.** A meter that was told of no link takes trouble for a full one.

**A wrong clock is such trouble too.** In the promise check's `real-wrong-clocks`, with seed 52207, a meter whose clock was 30 s ahead had no answer for a late reading after 180 s. Its reports are signed only once they are late, and its search for the time is long. The times of its packets show that it presumed a link.
Intervals of 30 s with a cutoff of 15 s have 5 s of quiet time, and all its polls lay in those. Its first came 0.12 s before their end, so the next was put off, and by then a newer reading had taken its place. By that timetable it takes up one old reading in an interval, newest first, and each interval adds one. So that one waited until the run ended. The default timetable has room for several in each.

**Tried.** [No rest after a prompt answer](../../experiments/rest-by-the-last-queue.patch), as P there. The last receipt then came 15 to 258 s after the stall, and not 369 to 492 s. But after an outage, 200 untold meters on a full link with a short queue lost 382 readings, and not 361. It is not enough either: by reading, an exchange that has failed is put off for five minutes on any link.

**Fix.** Old readings no longer presume a link. They are paid for from [the budget](../one-sender.md), which refunds a request that is answered within a second, and may be overdrawn for two dead operators.
Any receipt ends the five minutes for which other readings were put off.

**What is left.** A meter that has had no answer for three minutes, and has no other reading, still rests for five. Old receipts wait while a window is open.

**Test.** `after_a_stall_an_untold_meter_has_all_its_receipts_within_a_minute` was expected to fail, and passes unchanged.
