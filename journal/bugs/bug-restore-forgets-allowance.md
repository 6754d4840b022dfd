# A restored node counts every row that was ever approved as unattended

**Open.** After a restore, rows that were approved and adopted long ago use up their districts' allowances, so routine rows wait for a person, and with `take_utilitys_word` they can go on waiting after each approval. Move each file of `approved-rows.old` that you have not taken back to `approved-rows`.

**Found by** an independent test of the operator's tools, on real processes, in two runs of two for each case. Three operators were restored, one at a time, beside a district of 400. With registers and 30 approved swaps, the next swap waited until one approval. With `take_utilitys_word` and 120 approved additions, three rows waited in turn. A dated swap that waits can lose its home's readings.

**Cause.** [A restore sets all approvals aside](bug-restore-revives-approvals.md), since one may have been taken back. But the allowance is worked out by replaying the history with the approvals. Without them each row counts as spent, and each added key as one on the utility's word, which no later approval starts again.

**A fix to try.** Let the replay use `approved-rows.old` for the rows that the history has adopted, and for no others. An approval that was taken back, and whose rows five others signed for, would then still give room. So the backup should note which were adopted when it was made. That changes a rule on which privacy rests, and was found too late to be attacked. It was not built.

**Test.** `rows_that_were_approved_and_adopted_take_nothing_of_the_allowance_after_a_restore` is expected to fail.
