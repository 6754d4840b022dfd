# undated-meter-slow-to-follow: after an outage, a meter that had missed a handover found it too late

**Fixed.** A meter that came back from an outage at a close, had missed a handover, and met two dead operators, lost that reading.

**How it showed.** On the meter's core with simulated links. The outage had raised the timeout for a handover's source to 16 s, so each dead operator took 48 s of the 60 before the cutoff.

**Cause.** A refused report shows that the link is up, and brings the timeout back to 2 s. Since [banked-reports](bug-banked-reports.md) such a meter sends no report, for it cannot verify the new operators' times.

**Fix.** A time that does not verify counts as a refusal. It does so once in a round of requests, and in the first round only if a reading waits, so a liar adds nothing to a search that succeeds at once. It dates nothing.

**Test.** `nor_does_one_that_was_missed_in_an_outage_while_two_operators_are_dead` is the first reproduction. It failed without the fix.

**Cost.** While a meter lacks the time, a liar can have it ask each source for a handover once in each round.

**Attack.** A meter without a gateway that had missed a handover lost no reading at round trips of 2 to 40 s. But the shorter timeouts [let a lying gateway outrun slow operators](bug-forged-time-hurries-rival.md).
