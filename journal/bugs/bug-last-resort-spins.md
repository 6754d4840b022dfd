# A meter that hears its first holder in an early last resort asks without a pause

**Fixed.** On a thin link, one meter sent over 4,000 small requests in one millisecond of a test's clock, 3.001 s before the cutoff. Real callers read their clock before each request, so there the burst ended when that next ticked.

**Found by** seed 520490 of the meter's test `sender.rs`, one of [500 fresh lives](../seeds-mutants-and-fuzzers.md). It came with 004abba1, after cc2582cd.

**Cause.** With no holder, the last resort begins 6 s before the cutoff. Once one was heard, `last_resort()` went back to its usual time, here 3 s before. `poll_transmit` then took usual steps, which use up none of the last copies. But `poll_timeout` still shared the time up to those 3 s among the copies that were left, so the pauses shrank to nothing.

**Fix.** A last resort that has begun goes on.

**Test.** `it_rests_if_a_first_holder_is_heard_during_an_early_last_resort` plays that seed, and was an expected failure. The models of full meshes pass unchanged.

**Cost.** None is known. It was not played on real processes.
