# stuck-vote-on-a-change: an interval that is stuck in the vote on a change holds up later totals

**Open.** If a third operator loses its disk just as an interval votes on a change of the roster or the committee, all totals stop a notice later, until an absent operator returns or a person runs `gridsum rejoin --accept-risk`.

**Found by** the design of [abstentions](../abstentions.md).

**Cause.** An operator that has voted for the change cannot abstain, so there are no five abstentions.

**Tried.** No rule may open those rounds while the interval is undecided. The five see the same if two of them lie, and have published the change with the two absent ones and the third before its loss.
`AbstainAfterVoting` in the model gives such a run. Two cures are left, and neither was built.

- **Finish the interval.** The anchor would have to keep whole votes, and every batch that they rest on.
- **Make both outcomes give the same terms.** Five state that they vote there for no change but this one. A later interval within the notice then adopts it *as of* the stuck one, which does nothing if that adopted it too. Whoever opens a round beyond the notice has seen the later totals.
  But every reader takes a change to hold a notice after the totals that prove it, and meters do so for a handover. So all would need a new kind of adoption, and older meters would lose readings. The model has not checked this.

Neither is small. The first changes the anchor's store and messages, and the second the proof that every reader checks. A mistake in either gives two rosters for one interval, which is worse than a wait.

**Test.** `an_interval_that_is_stuck_in_the_vote_on_a_change_does_not_hold_up_those_beyond_the_notice` is expected to fail.
