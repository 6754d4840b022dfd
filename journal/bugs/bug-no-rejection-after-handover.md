# With private lists, a reading from before a handover gets no rejection

**Open.** With `anonymous_reads = false`, a meter gets no signed rejection for an uncounted reading from before a handover, or from before its own removal or change of keys. It is told that the interval is too old. A saved reading still gets its receipt.

**How it showed.** It is what is left of [private-lists-give-no-rejection](bug-private-lists-give-no-rejection.md).

**Cause.** The keys that check such a ticket are erased, and a rejection [would tell a stranger who has reported](bug-list-open-by-udp.md).

**Not fixed.** The report's signature could stand in for the ticket. That needs past rosters at hand, and a bound on what strangers can have verified, and a poll has no signature. It was not tried.

**Test.** `where_lists_are_private_a_late_report_is_told_so_after_its_epochs_keys_are_gone` is expected to fail.
