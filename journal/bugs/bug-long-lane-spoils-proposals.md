# long-lane-spoils-proposals: in an overlap, one liar's long lane made honest proposals malformed

**Fixed.** In an overlap of even one row, one liar could keep an honest leader's proposal from getting any peer's vote. Every honest leader chooses seals by the same order, so that broke P6. No total was wrong. It came with [the former row's own slot](bug-two-devices-split-passes.md).

**How it showed.** By reading each use of the count of meters. In the round's bench, which tries one leader, the interval then had no totals.

**Cause.** A lane may have two entries for each slot, and was followed by that rule. A seal in a proposal, or a forced one, was judged by the count of meters, which is lower. The liar filled its lane and sealed. Leaders proposed that seal, and voters dropped the proposal as malformed.

**Fix.** `Table::fits` judges every batch, and the table no longer gives out its count of meters.

**Test.** `a_seal_that_ends_the_longest_lane_of_an_overlap_can_be_proposed`.
