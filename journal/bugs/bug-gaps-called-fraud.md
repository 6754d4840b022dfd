# gaps-called-fraud: honest gaps were called fraud

**Fixed.** Honest meters whose profiles had been overwritten gave verdicts of too little stated and too little counted.

**How it showed.** The series also had 19,370 Wh for 6,000.

**Cause.** The reconciliation took no account of energy that was spread over gaps.

**Fix.** In the rows of single bands, a statement with long gaps counts as merged. Gaps also move energy between periods. A hacked meter can claim them, so a row that only gaps can explain is `unknown`, and does not close.

**Test.** `energy_that_was_spread_over_a_gap_is_not_taken_for_fraud` and `a_gap_that_reaches_into_another_period_gives_no_verdict`. The first is the first reproduction. Each fails without the fix.

**Cost.** A hacked meter that claims gaps can turn a verdict against its district into `unknown`. The exit code stays 1, and its invoice is marked.

**Attack.** The same gaps gave a loss of 33% with no mark, which was run: see [losses-hide-gaps](bug-losses-hide-gaps.md).
