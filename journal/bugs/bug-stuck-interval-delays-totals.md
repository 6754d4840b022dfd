# stuck-interval-delays-totals: one undecided interval later held up all totals

**Fixed.** Five operators that have voted for no change in a stuck interval sign that, and later intervals go on without it. [One that is stuck in the vote on a change](bug-stuck-vote-on-a-change.md) must be finished instead.

**Found by** the check of the promises.

**How it showed.** In the case `wiped-and-two-dead`, intervals 13 and 14 had no totals until the dead operators returned, which breaks B8. It was what [stuck-interval-stops-intake](bug-stuck-interval-stops-intake.md) left.
[Recovery from the anchor](../anchor.md) then mended that case, but not if the node had voted, its anchor had restarted, or a head could not be had.

**Cause.** The undecided interval may adopt a change of the roster or the committee. So no node could know the terms of an interval a notice later, and none opened its round.

**Fix.** [Abstentions](../abstentions.md). Each vote for a change is noted beside the keys and at the anchor, so a node that has lost its logs can still say that it cast none.

**Tests.** `an_interval_that_cannot_be_recovered_holds_up_no_later_one` and `one_undecided_interval_does_not_hold_up_those_beyond_the_notice` show the fix, and the first was seen to fail without it. `a_voter_that_has_forgotten_a_change_helps_nobody_to_go_on_without_it` guards the other side.
The expected failure of the second name had silent peers, and so asked for a round that would not be safe. It now hears their abstentions, and its old form is `no_round_opens_a_notice_past_an_undecided_interval_in_which_no_peer_has_abstained`.
The check's new case `stuck-and-two-dead` is the first one with the anchor wiped too. Without the fix it broke B8 and B11, with totals 80 s after the cutoff. With it every promise was kept.

**Cost.** Peer protocol 9, format 2 of the participation record, and [a sync in each interval that adopts a change](../abstentions.md#cost).
