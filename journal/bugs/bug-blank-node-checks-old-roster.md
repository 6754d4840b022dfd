# A node that is catching up can vouch for meters that it has not checked

**Open.** A new or wiped node that is catching up takes part before it has held later rows against its register. Until the next interval, or while its register then fails, disowned meters among those rows give cover if two others lie.

**Found by** a reading of the fix of [unread-register-gives-cover](bug-unread-register-gives-cover.md). A real node with an empty data folder then became ready without disowning a meter that had been enrolled later, and that its register had as removed. No home was read in that run, which had no liars.

**Cause.** A node makes its first check at once, with the history that it has, which on a blank disk is the first roster alone. That ends its wait, and replaces what its copy beside the keys says. It checks at most once an interval, and rounds do not wait for later checks.

**Not tried.** Two rules were only weighed. If the first check waited until the history is current, a committee that is stalled or starts late would wait for ever. If each round waited for a check of its own rows, any node whose register fails would stop a notice after the next change, and the runbook says that totals go on.

**A fix to try.** Check again at once when rows are learnt that hold already, which shortens the gap to one check. To close it, store with a check how many amendments it saw, and whether the node had caught up. Until it has, have each round wait for a check of its rows.

**Meanwhile.** Count such a node among the two faults until it has been ready for an interval, with `gridsum_register_failing` at 0.

**Test.** `a_wiped_node_is_not_ready_before_it_has_checked_the_meters_that_were_enrolled_later` is expected to fail.
