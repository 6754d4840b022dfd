# A node that restarted beside a stuck interval was never ready

**Fixed.** While totals went on past a stuck interval, a node that had restarted answered `/readyz` with 503, although it saved readings and signed. The guide's upgrade waits for that answer.

**Found by** an independent check of the promises, on real processes.

**Cause.** Readiness required peers to have confirmed every open round. Too few take part in a stuck one.

**Fix.** An interval that five operators have [abstained in](../abstentions.md) no longer counts. It is past its cutoff, and holds up no total. `gridsum status`, the log and the alerts still name one that is sat out.

**Test.** `a_worker_that_restarts_beside_a_stuck_interval_is_ready`.

**Cost.** None.
