# `roster sync` took back a waiting row that was to end a stolen key's overlap

**Fixed.** `roster change --at-once` had left its row waiting for a turn. The service was started, as the runbook says, and gave the row up though the file had it. The stolen key counted for four more intervals.

**Found by** an independent test of the fixes to gateways and the roster.

**Cause.** A row that only ends an overlap is met by the roster already, so the plan lacked it.

**Fix.** The plan is given the rows that wait without an overlap. Each that the file still has is due now. Nor is it held back for dated rows.

**Test.** `a_stolen_key_passes_three_routine_changes_and_sync_keeps_the_next_one_that_must_wait`.

**Cost.** Such a row may take the turn of a dated one, which is named if it is then late.

**Rerun.** The case that first showed it passes.
