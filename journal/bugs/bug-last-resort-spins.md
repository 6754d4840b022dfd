# A meter that hears its first holder in an early last resort asks without a pause

**Open.** On a thin link, one meter sent over 4,000 small requests in one millisecond of a test's clock, 3.001 s before the cutoff. Real callers read their clock before each request, so there the burst ends when that next ticks. A coarse clock would make it longer. No lost reading was seen, but it has not been played on real processes, or with many meters on one link.

**Found by** seed 520490 of the meter's test `sender.rs`, one of [500 fresh lives](../seeds-mutants-and-fuzzers.md). It came with 004abba1, after cc2582cd.

**Cause.** With no holder, the last resort begins 6 s before the cutoff. Once one is heard, `last_resort()` goes back to its usual time, here 3 s before. `poll_transmit` then takes usual steps, which use up none of the last copies. But `poll_timeout` still shares the time up to those 3 s among the copies that are left, so the pauses shrink to nothing.

**A fix, not yet taken.** [A last resort that has begun goes on](../../experiments/last-resort-goes-on.patch). That seed then passes. No other test was run with it, and it changes what full meshes send, so theirs must be.

**Test.** The expected failure is `it_rests_if_a_first_holder_is_heard_during_an_early_last_resort`.
