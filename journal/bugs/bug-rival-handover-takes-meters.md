# rival-handover-takes-meters: meters and gateways followed the first handover that verified

**Fixed.** One liar with five retired signing keys could lead a meter that had missed a rotation, or a gateway that started from an old committee file, to a handover of its own. Such a meter was not counted again, and the liar's committee could open its readings.

**How it showed.** In a test, a meter heard only operator 7 for a while, whose handover kept the retired keys in charge. Twenty intervals with all seven honest did not
bring it back. A gateway's follower took a handover that only two operators served.

**Cause.** Both took the first handover that verified, and never asked for that epoch again. A gateway also passes its handovers on to its meters.

**Fix.** A gateway follows as a reader does, by [the word of `f + 1` outgoing operators](bug-rival-handover.md). Those may be gone by its next start, so it keeps its handovers in the file `--handovers`, which the package's unit sets.
A meter follows once `f + 1` operators have served the same handover (`epochs/handover_offers.rs`). It may hear only gateways, so it also takes a gateway's word, but only after every other source has had a turn, and if none has offered a rival that verifies.
A denial does not count against an offer, so liars without leaked keys have no veto. What is left is [a meter that hears only the liar](bug-rival-handover-on-the-only-route.md).

**Test.** `a_meter_that_has_heard_one_liars_handover_still_reports_to_the_true_committee` and `a_gateway_does_not_follow_a_handover_that_only_two_liars_serve` are the first reproductions, and were expected failures.
`a_gateway_and_two_liars_with_retired_keys_take_no_meter_that_hears_three_honest_operators` and `one_honest_source_keeps_a_meter_from_a_gateways_rival_handover` try each order of sources.
`a_meter_that_hears_no_honest_operator_follows_its_gateway` and `a_gateway_keeps_the_handovers_that_nobody_serves_any_more` guard against stranding.
`a_liars_handover_costs_only_its_turn` had one truthful operator beside six liars, which is now rightly too few. It has three or more, in its old second. [One or two take a day](bug-few-witnesses-strand-meters.md), which has a test of its own.

**Cost.** A meter that asks the operators fetches each handover three times: some 12 KB each way in place of 4, and three times as long. One whose operators are all silent waits them out before it believes its gateway, which by its timeouts takes 78 s for each handover.
Availability: it takes three operators of an old committee file at their addresses, where it took one. A meter whose file is older than that waits a day for each handover. A gateway that has lost its `--handovers` needs a copy of another's, or a later file.
A meter that is offered two rivals, and hears fewer than three operators agree, follows neither. No message changes.

**Attack.** Three breaks were shown on the meter's core with simulated links, and are fixed: [turns during an outage vouched for a lying gateway](bug-outage-vouches-for-gateway.md), [a meter with few operators left was stranded](bug-few-witnesses-strand-meters.md),
and [two liars made a meter late that had slept](bug-liars-slow-catching-up.md). A near gateway does not outrun operators that are 7 s away, but does those at 40 s, which is [open](bug-rival-handover-on-the-only-route.md).
The guide told users to give gateways a recent committee file, which strands meters behind them that have an older one. It now says otherwise. The gateway's file was only read, and the tests of the packages pass with the new unit.
