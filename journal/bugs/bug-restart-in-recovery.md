# A restart ends the recovery of a lost log

**Fixed.** Beside two absent operators, a node that had lost its disk after its vote, and whose process restarted while it recovered its log, did not take that up again until the interval was a notice old. That is three hours.

**Found by** an independent test of d9c22dcf, in seven runs of seven on real processes. Without the restart, the total came within a second.

**Cause.** A recovery marks the interval's line in the record as disowned, which lasts. That it was under way was only in memory, and only a line that expects a log began one.

The tester named three more ways by reading:

- The record adopted the new log before the anchor had taken it. After a kill between the two, the node looked like a restored one.
- A refusal of that first write looked the same.
- `gridsum rejoin` began a recovery for an interval that had no seat yet, without the anchor's tail, which only the seat opens. It was never begun again.

**Fix.** A disowned line now asks for a recovery, in whatever process and with or without a vote. The line stays until the anchor has taken the new log, and nothing leaves before the record has adopted it. With no seat, the line is only marked.

**Test.** `a_recovery_is_taken_up_again_after_a_restart_at_any_moment` kills the process at 38 moments, 50 ms apart. It cannot strike between the adoption and the anchor's write, since a simulated request arrives though its sender dies. `a_recovery_ends_only_once_the_anchor_has_taken_the_new_log` has that order, and the refusal. The missing seat has no test.

**Cost.** The round's writer waits for one write to the anchor, once.
