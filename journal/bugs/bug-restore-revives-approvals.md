# A restore brought back an approval that had been taken back

**Fixed.** A backup's approvals of rows are restored to `approved-rows.old`, where the node does not read them.

**Found by** an independent test of the operator's tools.

**How it showed.** An operator approved a home's move, made a backup, and took the approval back. Seconds after its restore the move was adopted, on that approval.

**Cause.** Approvals were restored like keys, although the register is set aside for this very reason.

**Not covered.** The standing file and the approved committee files come back as they were, since the node needs them to serve. The runbook says to look them over.

**Test.** `a_restore_brings_back_all_that_a_node_needs_in_doubt_and_nothing_that_must_not_go_back` had demanded the old behaviour. It now demands the opposite, and so fails without the fix.

**Cost.** Rows that still wait must be approved again.
