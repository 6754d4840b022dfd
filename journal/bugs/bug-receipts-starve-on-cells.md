# During a handover, half of a full cell's readings had no receipt

**Fixed.** With 1,000 meters on 37.5 kbit/s and a rotation, 2,253 of 4,160 readings had no final answer 900 s after the last cutoff. They were counted, but their meters could not know.

**Found by** [the bad day](../the-bad-day.md#the-figures) on real processes. The model of whole devices had it too, with 4,264 of 11,500, but no test looked at that figure.

**Cause.** Pieces of the handover slowed the gateway's receipts. Meters whose deferral ran out then polled with 606 bytes each, which slowed them further. Once the queue was an interval long, each receipt reached a meter that had moved on. Its reading was then an old one, and waited until the handover was paid for.

**Fix.** A meter pays ahead for its first piece, and probes before it polls. A gateway drops a waiting receipt when the same meter's next one comes. Old receipts have half of the budget whatever is owed. [The entry on the quiet time](../a-cells-quiet-time.md) has the figures.

**Tests.** `a_full_cell_that_meets_a_handover_all_at_once_loses_one_reading_in_200_at_most_and_gets_its_receipts`, `a_receipt_that_waits_gives_way_to_its_meters_next`.

**Left.** On real processes 2% had no answer 300 s after the last cutoff, nearly all from the last two intervals. [The slowest receipts still miss their promise.](bug-lost-receipt-waits-on-full-cell.md)

**Cost.** A receipt that is lost takes one more round trip, and 120 bytes.
