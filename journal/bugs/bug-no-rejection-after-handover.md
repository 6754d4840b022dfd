# With private lists, a reading from before a handover got no rejection

**Fixed.** With `anonymous_reads = false`, a meter got no signed rejection for an uncounted reading from before a handover, or from before its own removal or change of keys.

**How it showed.** It is what is left of [private-lists-give-no-rejection](bug-private-lists-give-no-rejection.md).

**Cause.** The keys that check such a ticket are erased, and a rejection [would tell a stranger who has reported](bug-list-open-by-udp.md).

**Fix.** When such a worker drops a seat, it keeps the ticket keys that the next seat lacks, in memory and in `tickets/`, until the last of their lists is pruned. A ticket key is a hash of pads, and opens no reading. It is good only for intervals before it ended, so a stolen device learns nothing of later ones. The report's signature could not have stood in for the ticket, since a poll has none.

**Test.** `where_lists_are_private_a_late_report_is_told_so_after_its_epochs_keys_are_gone`, and with real programs `tests/reproductions/late_after_a_handover.py`.

**Cost.** With private lists, 24 bytes of memory and of disk for each meter, for two days after a handover. A node that loses that file cannot make it again, and then says that the interval is too old. A rejection needs three operators.

**Rerun.** That script fails with the earlier programs, and passes now.
