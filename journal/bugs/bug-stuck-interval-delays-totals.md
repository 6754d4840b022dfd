# stuck-interval-delays-totals: one undecided interval later holds up all totals

**Open.** An interval that three operators cannot finish holds up all totals from `notice_intervals` later. The usual case, a lost data folder beside two absent operators, now mends itself if the node had not voted.

**As it was.** From `notice_intervals` after an undecided interval, three hours by default, no totals are published until that one is decided, even with five healthy operators. No reading is lost while the nodes' disks have room. Bring the stuck interval to its totals, as the operating guide says.

**How it showed.** The check's case `wiped-and-two-dead` breaks B8: intervals 13 and 14 have no totals until the dead operators return. It is what is left of [stuck-interval-stops-intake](bug-stuck-interval-stops-intake.md).

**Cause.** The undecided interval may adopt a change of the roster or the committee, which would hold from then on. So no node can know the terms of a later interval, and none opens its round.

**Tried.** Not yet. Letting only a change that is known to be certified hold the horizon back is unsafe, since liars can hide a certificate. A cure needs five operators to state durably that they signed no change in the stuck interval,
and will sign none. A node that has forgotten its part in that interval cannot say so, and that is the usual reason for the stall.
As things are, the check's case has no cure. The four others see the same if two of them lie, and have certified a change with the wiped node and the two absent ones. So the wiped node's word is needed, and it keeps what it signed only in memory.
A cure must first note each such signature in the key folder, which that case leaves intact.

**Fix.** In part. [The anchor](../anchor.md) holds the heads that the lost log had followed. Once the interval holds up later ones, the node fetches those from its peers and takes part again. `gridsum rejoin` does the same sooner, with no risk to accept.
That needs an anchor that has been up since the interval opened, and peers that still serve every head. A liar that has forked its lane can deny it the last.

**Test.** `a_lost_log_that_holds_up_later_intervals_is_recovered_if_the_anchor_has_stayed_up`. `one_undecided_interval_does_not_hold_up_those_beyond_the_notice` pins the limit.

**Cost.** The recovered lane ends without the reports that the node had not passed. A reading that was not saved, and that only two other honest operators hold, can then be left out.
