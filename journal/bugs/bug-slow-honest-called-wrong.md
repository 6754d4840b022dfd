# slow-honest-called-wrong: slow honest operators were called wrong

**Fixed.** After a rotation, `totals` and `audit` exited with 1 and accused all seven operators, if those took 6 s to answer.

**How it showed.** Each was said to give "a wrong answer".

**Cause.** Following the handovers gave up after 5 s. The totals of the unknown epoch then did not verify, and that was reported before the doubt
about the epoch.

**Fix.** Following has the usual 15 s, until enough operators have denied a successor. Totals that do not verify while the epoch is in doubt are
stale, with exit code 3. Python and the page already checked the epoch first.

**Test.** `honest_operators_who_take_six_seconds_over_a_handover_are_followed` is the first reproduction. It and
`totals_of_an_epoch_that_could_not_be_followed_are_stale_and_not_wrong` fail without the fix.

**Cost.** With five operators silent, a reader waits 10 s longer before it says so.

**Attack.** The change was read by someone who did not write it, and its tests were run again. Nothing was found. No new attack was run.

**Attack by running.** After two rotations, five real mirrors took 6 s over every answer, beside two liars that answered at random. `totals` gave the true totals of the first epoch and of the last in 24 s, and `history` all five adoptions in 53 s. That was one run, and had no audit.
