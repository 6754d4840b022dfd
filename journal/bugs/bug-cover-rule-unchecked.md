# Readers in Rust did not check the rule on cover

**Fixed.** If five operators signed a total over one meter, `gridsum totals` and the feed gave it as verified. Python, the page and the audit refused it.

**Found by** an independent test of the readers.

**Cause.** In Rust only the audit applies the rule.

**Fix.** `Reader` holds each publication, total and excerpt against `Rule::check`, so the office refuses such totals too. The audit, the auditor, `export` and the lab's observer ask for a reader that does not, since they must prove the breach.

**Test.** `a_signed_total_over_one_meter_is_refused`, which was expected to fail, and `the_systems_statement_must_follow_from_the_districts`. Two fixtures had signed what no committee may: totals with no statement, and a town with no pool. Both now follow the rule.

**Cost.** One pass over the statements.

**Rerun.** The case that first showed it passes.
