# old-evidence-called-false: a true proof from before a rotation was called false

**Fixed.** `audit --evidence` cleared a liar and failed an honest interval, if the keys had been rotated since the proof was saved.

**How it showed.** The finding was `FalseAccusation`.

**Cause.** All evidence was checked against the audited interval's committee and roster.

**Fix.** Each proof is judged by its own interval's, which the history gives. A history may lack later changes, so a proof about a later interval that
does not hold is neither true nor false, and the audit stops with exit code 3. The page already went by each proof's interval, and Python reads no
evidence.

**Test.** `evidence_from_the_epoch_before_is_judged_by_that_epochs_keys` is the first reproduction. It,
`evidence_against_a_meter_is_judged_by_its_own_epoch_and_roster` and `evidence_from_a_later_interval_that_does_not_hold_is_not_called_false` fail
without the fix.

**Cost.** One more pass over the first roster for each slice and roster that such proofs against meters name.

**Attack.** The change was read by someone who did not write it, and its tests were run again. Nothing was found. No new attack was run.

**Attack by running.** On real nodes, a meter signed twice, and the proof was saved. `audit --evidence` upheld it in the same epoch, after that meter got a new key and the committee rotated, and after a second rotation. With one digit changed it was called false each time. No proof against an operator was played.
