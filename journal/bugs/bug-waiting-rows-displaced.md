# Rows that wait for approval were not adopted once the operators had adopted a change of their own

**Fixed.** Rows from `roster change` that waited for approval were not adopted if the end of an overlap, an announcement or a handover came first.

**How it showed.** It was found while [waiting rows](../waiting-rows.md) were built.

**Cause.** The utility signs rows for one place in the history, and any adoption takes that place. Nodes keep the rows for review, but cannot sign for the utility.

**Fix.** Nodes [carry the rows](../carried-rows.md) to the next place, with the signature that they have, until other rows or another key for the utility are adopted. A command that is waiting waits on. A row that was to end an overlap is judged by the history that it was signed for, so it does not hold up its run once the operators have ended that overlap.

**Test.** `rows_that_wait_past_the_end_of_an_overlap_are_adopted_once_they_are_approved`, with real nodes, failed before. `rows_are_carried_past_the_operators_own_amendments_once_and_past_no_rows`, `no_quorum_carries_rows_out_of_their_run_or_past_a_new_key_of_the_utilitys` and `test_rows_are_carried_past_amendments_that_the_operators_made_by_themselves` hold the rule.

**Cost.** A new tag for amendments, at which older readers of the history stop, and peer protocol 9. A carried amendment is 41 bytes longer, and a node holds a carried run twice while it waits.

**Played** with seven real nodes: a move waited past an announcement and a handover to a new member, and was adopted once five had approved it, the newcomer among them. Rust and Python audited the result.
