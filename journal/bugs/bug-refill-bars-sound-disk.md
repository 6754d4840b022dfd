# The refill barred a node that had lost nothing

**Fixed.** If an anchor died in the vote, and its node then restarted and opened no round for 10 s, the node sat that interval out although its disk was whole. Beside two absent operators, saved readings had no total until `rejoin --accept-risk`.

**Found by** an independent test of [the second refill](bug-refill-skips-short-log.md), which caused it, on real processes. A jump of the clock kept the round from opening.

**Cause.** The refill barred any cell that lacked the record's last vote. But a vote is noted before it is anchored, so the record is ahead whenever the anchor is down. We knew of that, and took it for the few milliseconds of a write.

**Fix.** The cell demands that vote by its id. A journal meets the demand if it has the vote or a finalization, which is the record's own rule. So no demand on a log that exists can stop a sound disk.

To bar only a lost log was the other proposal. A snapshot from within the vote would then pass a blank anchor, if the later log could not be opened.

**Tests.** `a_vote_that_the_anchor_lacks_keeps_out_an_old_journal_and_no_sound_one` and `a_vote_that_is_demanded_must_be_on_the_journal_until_that_has_a_finalization`. On real processes the first case now has its totals.

**Cost.** None. A program that knows of no such demand sits the interval out.
