# outage-audit: what a stall held up was pruned as it was published

**Fixed.** An interval that was published over two hours late could never be audited, and after two days its meters got no verdict either.

**How it showed.** With real nodes, 60 readings were saved and published after a stall of 10 intervals. All seven operators answered 410 for the stubs 0.1 s later. After a stall of 200, the list went too.

**Cause.** Retention counted back from the first unpublished interval, and that leaps when a stall ends.

**Fix.** An interval that a node has counted is dated when it is published, by the newest interval that is due then, and its retention runs from that date (`store/late.rs`). The date is on disk before
the round's log goes, so a restart keeps it. Only such intervals stay longer, and not all that follow them. An empty list gets no date: it has nothing to audit, and a stall makes any number of them.

**Test.** `what_is_published_after_a_stall_is_kept_for_as_long_as_any_other_even_across_a_restart`, and `test_an_interval_can_be_audited_after_a_stall` with real nodes, which is the first reproduction and fails on 98886d6b.

**Cost.** One small synced file for each late interval. After a stall, the stubs and lists of the intervals that it held up stay for their usual time: 400 MB each at two million meters, which is less than they took while open.
A node that is short of room still sheds stubs first.

**Attack.** Read for crashes between the steps, for several slices, and for dates without bound. That found [crash-loses-late-date](bug-crash-loses-late-date.md) and
[empty-slice-stops-audit](bug-empty-slice-stops-audit.md), both shown by tests and now fixed. A clock that is far ahead dates too late only the intervals that are published meanwhile.

**Attack by running.** Seven real nodes stalled for 12 intervals. All were then killed within about 30 ms of that interval's signing, and twice more within a second of starting. In each of three runs all seven still served its stubs 8 s after its totals, and the audit passed.
