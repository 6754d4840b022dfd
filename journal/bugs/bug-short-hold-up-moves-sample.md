# A short hold-up moves a sample beyond the tolerance

**Open.** A sign of life or a telegram without a time of its own that was held up only briefly is dated by its arrival, so if its source then dies, older values than the tolerance allows stand for a boundary. Put the time in each sign, and use the meter's clock.

**Found by** a search for the siblings of [hang-moves-boundary](bug-hang-moves-boundary.md). It was played only in virtual time.

**How it showed.** Signs came every 10 s. The one from 50 s before a close came 25 s late, and was the last. It stood for that close, so the reading was 851 Wh for 900, and the next had the rest.

**Cause.** [The rule for backlogs](../backlogs.md#reference) lets a sign be late by the tolerance, and a telegram [by twice that](../../docs/meters.md#late-telegrams). The core allows the tolerance on top.

**Looked at.** A sign that was held up looks like one that was written late, and a telegram like that of a slow dongle. Each could be a stand-in with the earliest time at which it may have been taken. But a dongle that passes on a telegram in 30 s would then lose every reading that needs one from before its close, though it is sound. And these are real samples, so leaving them out merges movements, which can pass for coarse steps. Nothing was built.

**Test.** `a_last_sign_that_was_held_up_moves_no_boundary_beyond_the_tolerance` is expected to fail.

## Signs in bunches are not this

Rows and signs that were passed on every 7 s, at intervals of 10 s and a tolerance of 4 s, gave 130 Wh for 100. Plain rows every 7 s, each with its true time, give 140 Wh on the same real programs. Both are what the register moved between two samples within the tolerance. The readings between span 7 s, and are refused as too short. So samples should be much closer together than an interval.
