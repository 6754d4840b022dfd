# notes-behind-receipts: what would have kept meters quiet waited behind their receipts

**Fixed.** Ten million meters beside two liars sent 8.7 datagrams a reading, and 1.1% were lost. This was one cause, and [that run still loses readings](../order-of-answers.md#it-did-not-cure-the-ten-million) by another.

**Found by** [a run on separate machines](../the-bad-day-on-separate-machines.md).

**Cause.** A node paces its answers, and had one queue for them, which could hold many seconds. A reading in a backlog draws up to four notes and a receipt, which is more than the pace allows. So by our reading, notes came after their meters' timeouts, and each repeat drew another answer.

**Fix.** First responses and the quorum's notes pass the rest, and tags state the time that receipts wait for the link. [The order of answers](../order-of-answers.md) has the options and the runs.

**Tests.** `what_keeps_a_meter_quiet_passes_the_receipts_until_it_is_too_late_for_that` and `the_backlog_that_a_tag_states_includes_the_receipts_that_wait_for_the_link`.

**Cost.** While a link is full, a receipt that follows a note can wait until the burst is over.
