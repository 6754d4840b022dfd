# A presumed link delays receipts

**Open.** For two or three days after an outage, a meter on a link of its own fetches old receipts minutes apart, and not within the promised 60 s. No reading is lost.

**Found by** an independent reading of [presumed links](../presumed-links.md), which cause it.

**Cause.** A meter that was told of no link takes trouble for a full one.

**Tried.** [No rest after a prompt answer](../../experiments/rest-by-the-last-queue.patch), as P there. The last receipt then came 15 to 258 s after the stall, and not 369 to 492 s. But after an outage, 200 untold meters on a full link with a short queue lost 382 readings, and not 361. It is not enough either: by reading, an exchange that has failed is put off for five minutes on any link.

**Test.** `after_a_stall_an_untold_meter_has_all_its_receipts_within_a_minute` is expected to fail.
