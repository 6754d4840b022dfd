# A restore brought back an approval that had been taken back

**Fixed.** A backup's approvals of rows are restored to `approved-rows.old`, where the node does not read them.

**Found by** an independent test of the operator's tools.

**How it showed.** An operator approved a home's move, made a backup, and took the approval back. Seconds after its restore the move was adopted, on that approval.

**Cause.** Approvals were restored like keys, although the register is set aside for this very reason.

**Its siblings** were found by an independent test of this fix. The standing file is now restored to `calendar.toml.old`. The file of a committee that the backup does not know as adopted stays, since a newcomer starts from it.
But it gets a mark, and the node signs for it only after `gridsum epoch approve`. `a_restore_puts_no_approval_in_use_that_may_have_been_taken_back` failed before.

**Test.** `a_restore_brings_back_all_that_a_node_needs_in_doubt_and_nothing_that_must_not_go_back` had demanded the old behaviour. It now demands the opposite, and so fails without the fix.

**Cost.** Rows that still wait, the standing file and a coming committee must be approved again. Rows that were adopted [count against the allowance](bug-restore-forgets-allowance.md).
