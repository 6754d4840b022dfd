# Rows that wait for approval are not adopted once the operators have adopted a change of their own

**Open.** Rows from `roster change` that wait for approval are not adopted if the end of an overlap, an announcement or a handover comes first. Run the command again once they are approved, or use `roster sync --follow`, which does so itself.

**How it showed.** It was found while [waiting rows](../waiting-rows.md) were built.

**Cause.** The utility signs rows for one place in the history, and any adoption takes that place. Nodes keep the rows for review, but cannot sign for the utility.

**Not fixed.** It needs a signature of the utility's that stays good across the operators' own amendments, which is a new format for every reader of the history. That was not tried.

**Test.** `rows_that_wait_past_the_end_of_an_overlap_are_adopted_once_they_are_approved` is expected to fail.
