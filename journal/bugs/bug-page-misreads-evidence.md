# page-misreads-evidence: much true evidence hid a liar, or was called false

**Fixed.** Six cheating meters hid the proof against an operator from the page, and a long day of true evidence was called tampering.

**How it showed.** With 540 proofs against meters the page said "nobody". With 540 districts and two liars it accused the operator that served the
proofs.

**Cause.** It kept the last 500 accusations of any kind, and asked for a whole day under one limit.

**Fix.** Proofs against meters are dropped first. A day of over 2 MB is asked for one interval at a time. The page keeps 96 proofs of each kind
against each operator, so a liar's proofs against itself push out no other's.

**Test.** `test_neither_cheating_meters_nor_a_liars_own_proofs_push_out_the_proof_against_another` and
`test_a_long_day_of_true_evidence_raises_no_alarm_against_whoever_serves_it` are the first reproductions, and fail without the fix.

**Cost.** After such a day, 97 requests to each operator when the page opens.

**Attack.** The change was read by someone who did not write it, and its tests were run again. Nothing was found. No new attack was run.
