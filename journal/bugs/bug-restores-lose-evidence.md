# Evidence is gone once each operator has lost its disk

**Open.** A node that loses its data folder or is restored from a backup does not get its evidence of cheating back, so that is gone once every operator that saw the offence has. Keep your own copy of what `/v1/evidence` serves.

**Found by** an independent test of the operator's tools, on real processes. All seven were restored by the runbook, at most two at a time. They then served the old totals, lists and calendars, and no evidence for two intervals in which an operator had signed false sums.

**Cause.** Catching up has no request for evidence, and neither a backup nor an anchor's shelf holds any. [An earlier fix](bug-rotten-evidence-is-lost.md) only lets a node's two copies mend each other.

**A fix to try.** Have peers name the intervals for which they hold evidence, and fetch and verify it like totals. That needs new messages, and a bound on what a liar can make a node store. It was not built.

**Test.** `a_wiped_node_takes_evidence_back_from_its_peers` is expected to fail.
