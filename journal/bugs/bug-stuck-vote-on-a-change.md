# An interval that was stuck in the vote on a change held up later totals

**Fixed.** [The anchor keeps whole votes](../anchor-tails.md), so a node that has lost its disk takes them back and finishes the interval. It still waits [if the anchor has had a break too](bug-forgetful-anchor-waits.md).

**How it showed.** Beside two absent operators, a third lost its disk just as an interval voted on a change of the roster or the committee. All totals stopped a notice later, until an absent operator returned or a person ran `gridsum rejoin --accept-risk`.

**Found by** the design of [abstentions](../abstentions.md).

**Cause.** An operator that has voted for the change cannot abstain, so there are no five abstentions. And no rule may open later rounds while the interval is undecided. The five see the same if two of them lie, and have published the change with the two absent ones and the third before its loss. `AbstainAfterVoting` in the model gives such a run.

**The cure that lost.** Five could state that they vote for no change but this one, and a later interval adopt it *as of* the stuck one. But every reader takes a change to hold a notice after the totals that prove it. So all would need a new kind of adoption, and older meters would lose readings.

**Test.** The expected failure demanded a later round while the interval was undecided, which no safe rule gives. With the consent of an internal review, two replace it:

- `an_interval_that_is_stuck_in_the_vote_on_a_change_opens_none_beyond_the_notice` has the same scene, and demands that no round opens.
- `an_interval_whose_voter_loses_its_disk_in_the_vote_on_a_change_is_finished_and_holds_up_no_later_one` demands every total and the change, in the simulator, with nobody's help. If the anchor is wiped too, 5 of its 8 seeds stop at the first interval beyond the notice, as the bug did.

`a_node_that_crashes_while_it_recovers_a_lost_log_contradicts_nothing` demanded that some recovery be refused, which in its seeds only votes had caused. It now demands that votes are recovered in those seeds, and has six more with forgetful anchors for the refusal. The judge also fails any honest node with a sound anchor that votes twice in a view.

**Cost.** A few kilobytes to the anchor in each interval.
