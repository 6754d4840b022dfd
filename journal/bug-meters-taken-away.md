# meters-taken-away: meters that the utility has taken away still count as cover

**Open.** A utility that takes 49 meters of a small district to its depot, or a quarter of a large one, and never applies to remove them, can read a home there. Operators with a register are paged within a day, and five of them can replace the utility's key and remove the meters.

**How it showed.** It is what is left of [removed-meters-stay](bug-removed-meters-stay.md). The homes lose their meters and get no enrolled ones, so it cannot pass as a roll-out.

**Cause.** Every row needs the utility's signature, removals too.

**Tried.** The pages, and the refusal of additions, are in place. Two cures were worked through and rejected. Removals with no warrant have no proposer, and would let a liar starve enrolment by taking each place in the history.
Refusing such meters' reports at each node stalls the close when registers differ, and lets one stolen register that operators share stop all totals.

**Test.** `meters_that_the_utility_has_taken_away_give_no_cover` is expected to fail.

**Cost.** None yet.
