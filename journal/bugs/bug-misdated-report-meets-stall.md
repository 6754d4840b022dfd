# A misdated report that leaves after its cutoff can count, beside a liar and a stall

**Open.** A meter whose clock is held back, or that has withdrawn a reading, still signs it once the cutoff has passed. If a stall has put off that interval's decision until then, one lying operator can have it counted. Keep meters' clocks set.

**Found by** the review of [fresh times](../fresh-times.md), by reading. Only the meter's side was run.

**Cause.** The meter takes a report after the cutoff to be harmless, and sends it to fetch its rejection. But [liars can get a late report listed](../../docs/threat-model.md) until the decision.

**Looked at.** The floor often proves that such a reading is late, and the meter could then sign nothing. That ends the rejection that tells a user of a slow clock, which `a_clock_that_is_behind_cannot_have_an_interval_forgotten_and_signed_again` relies on. And a boot with replayed times gets round it. A whole fix needs fresh times at every cutoff, or operators that list no late report.

**Test.** `later_energy_is_not_signed_after_the_cutoff_either` is expected to fail.
