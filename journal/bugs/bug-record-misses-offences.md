# The auditor's record of a liar was clean

**Fixed.** An operator signed false sums and two roots in every interval, and `audit --follow` signed `offences: []` for 8 intervals of 8. A later audit proved three offences in each.

**Found by** an independent test of the readers.

**Cause.** Evidence was asked for once, as the totals appeared. Nodes serve it up to 650 ms later. A request that failed looked like no evidence. A line also kept only ten offences.

**Fix.** The auditor asks again after a second, and then each time after as long again, for at least a day. New offences give the interval a further signed line, and `--month` takes the offences of all its lines. After a restart it begins afresh with the last day's intervals. Evidence is judged without the reports, so that outlasts their two hours. A line keeps every offence of an operator, and says so if over 1,000 meters leave no room. `audit --wait` and `export --wait` give the evidence of the close a second to follow.

**Options.** The proposal was to have mirrors hold the request until the evidence is written. That closes the 650 ms only: a liar can sign its second root later, and the only node with a proof can be down. Auditing again whenever a new accusation appears would let a slanderer cause a download of half a gigabyte each time.

**What is left.** Evidence that is first served over a day after the audit is not in the record. `gridsum audit --evidence` still proves it.

**Test.** `evidence_that_is_served_only_after_the_audit_comes_into_the_record_and_slander_does_not`, which fails without the fix.

**Cost.** About 18 small requests to each worker for each interval. An accusation of a meter costs a pass over the roster each time, even a false one. The record's format is the same, but older programs read only an interval's first line.

**Rerun.** The case that first showed it passes.
