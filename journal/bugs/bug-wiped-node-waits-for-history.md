# wiped-node-waits-for-history: a wiped node was in no round until it had every total

**Fixed.** A node on an empty disk was one of the two faults for as long as it took to fetch the history, which could be hours. It should miss only the intervals that were open.

**Cause.** Only an interval's totals said whether it had adopted a change, so the present terms were unknown until all were read. And totals were asked for only on a heartbeat, 16 at a time, or one if they had several pieces.

**Fix.** [It skips the history](../skipping-history.md), and fetches that behind.

**Tests.** `a_wiped_worker_has_a_round_for_the_next_interval_before_it_has_any_old_totals`, and `tests/promises/run wiped-long-history`.
