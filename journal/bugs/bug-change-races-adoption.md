# change-races-adoption: rows were refused just after another change

**Fixed.** If a change had been adopted a moment before, `gridsum roster change` could end with "the amendment does not follow the 6 that this committee has adopted".

**How it showed.** `twenty_changes_of_one_row_leave_no_twenty_rosters_and_auditors_still_get_each` failed about one run in four on a busy machine. It hands in each change as soon as one mirror has the last.

**Cause.** Operators adopt a change a moment apart. The command read the history once, and took refusals as final, whether they came from operators that were ahead of it or behind.
The command that made the earlier change waits until a quorum serve it, but not with `--wait 0`, and not if an approval completed it.

**Fix.** After a refusal the command reads the history again. If that has grown, it works its rows out afresh, in up to three tries. If not, it waits for the others to catch up, and hands the rows in once more.
Where enough operators take the rows and another change then takes their place, it still says so, and exits with 1. So the tests also wait until a quorum serve each change.

**Test.** `rows_are_signed_again_if_a_change_is_adopted_just_after_the_history_was_read` fails without the fix, with the same message. In `rows_are_handed_in_again_if_the_operators_were_behind_the_history` the operators refuse as those that are behind do.
`a_change_that_an_outage_overtakes_is_adopted_later_with_its_full_notice` had a race of its own: on a busy machine its outage could begin after the vote. It now checks that the nodes had stopped by the cutoff, and otherwise sets the scene again before it sees any outcome.

**Cost.** A true refusal takes one more round of requests, and up to 10 s if too few operators serve the last change.

**Attack.** Only read. Each try [read the utility's key again](bug-piped-key-read-twice.md), which is fixed.
The tries are bounded, and two liars' refusals cannot make one final.
