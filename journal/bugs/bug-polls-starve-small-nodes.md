# polls-starve-small-nodes: after a long stall, meters' polls took the cores from the backlog

**Fixed.** Three operators came back after twelve intervals, and the oldest total came 174 s later. That breaks B15. No total was wrong, and no reading was lost.

**Found by** the promise check's `backlog-12` and `backlog-wiped`, in which seven nodes share one core.

**Cause.** A node kept a poll from its peers only while it had a backlog of its own. The four that had stayed up had checked everything, so they forwarded every poll of twelve intervals to all, at any size of roster. Those questions also kept the checks at their low priority.
Three lesser faults hid behind that one. The live round waited 30 s for an abstention. A round that was all but done went behind the whole backlog. And rounds whose turn was far off took much of the core just to tick.

**Fix.** No poll about an uncertified report is forwarded once its round is 2 s overdue. [The scheduler's entry](../scheduling-rounds.md#polls-after-a-stall) has the other rules, and the runs.

**Tests.** `a_stalled_round_with_nothing_to_check_relays_no_poll_until_it_could_be_answered`, `a_backlog_that_only_peers_are_checking_crowds_its_rounds_and_all_but_its_next_two_are_far_off`, `a_round_that_is_decided_after_its_deadline_waits_for_neither_the_backlog_nor_the_next_live_one` and `a_worker_that_returns_after_a_whole_notice_does_not_keep_the_live_interval_waiting_for_its_abstention`.

**Cost.** In a stall, a meter whose report is invalid, and whose first relay lied, may hear so only with the totals.
