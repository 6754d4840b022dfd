# A restored node counted every row that was ever approved as unattended

**Fixed.** After a restore, rows that were approved and adopted long ago used up their districts' allowances. So routine rows waited for a person, and with `take_utilitys_word` they could go on waiting after each approval.

**Found by** an independent test of the operator's tools, on real processes, in two runs of two for each case. Three operators were restored, one at a time, beside a district of 400. With registers and 30 approved swaps, the next swap waited until one approval. With `take_utilitys_word` and 120 approved additions, three rows waited in turn.

**Cause.** [A restore sets all approvals aside](bug-restore-revives-approvals.md), since one may have been taken back. But the allowance is worked out by replaying the history with the approvals.

**Fix.** Once it has caught up, a node copies from each file of `approved-rows.old` the rows that have been adopted, as their meters' next. Such an approval lets no row through.

| other option | why not |
|---|---|
| Keep approvals and withdrawals at the anchor. | A site that is restored whole approves a withdrawn move again, and a withdrawal must hold with the anchor down. |
| Let every replay use the old files' adopted rows. | It was written first, and a review passed it. But a withdrawn approval of 150 removals then passes unattended, 20 at a time, since each lot stops counting as soon as it is adopted. So each file is looked at once. |
| Have the backup note what was adopted. | A backup reads no history, and older ones have no such note. |

**Test.** `rows_that_were_approved_and_adopted_take_nothing_of_the_allowance_after_a_restore` was the expected failure, and now takes the node's step too. `restores.rs` has the utility's word and withdrawn approvals. `wiped_nodes_disown_no_meter_for_a_row_that_has_since_been_changed` has real nodes take the step.

**Cost.** Rows that were approved after the backup still count as unattended, until the district's next approval. If they were added on the utility's word, they stay counted as such. A withdrawn approval's rows that were adopted before the restore all the same are taken for approved.
