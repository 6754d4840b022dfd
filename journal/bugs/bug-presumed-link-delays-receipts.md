# A presumed link delays receipts

**Open.** For two or three days after an outage, a meter on a link of its own fetches old receipts minutes apart, and not within the promised 60 s. No reading is lost.

**Found by** an independent reading of [presumed links](../presumed-links.md), which cause it.

**Cause.** A meter that was told of no link takes trouble for a full one.

**A fix to try.** End the presumption once answers come promptly.

**Test.** `after_a_stall_an_untold_meter_has_all_its_receipts_within_a_minute` is expected to fail.
