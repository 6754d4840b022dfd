# rival-handover-takes-meters: meters and gateways follow the first handover that verifies

**Open.** One liar with five retired signing keys can lead a meter that has missed a rotation, or a gateway that starts from an old committee file, to a handover of its own; such a meter is not counted again, and the liar's committee could open its readings. Destroy retired keys, and give a gateway the newest committee file before it starts.

**How it showed.** In a test, a meter heard only operator 7 for a while, whose handover kept the retired keys in charge. Twenty intervals with all seven honest did not
bring it back. A gateway's follower took a handover that only two operators served.

**Cause.** Both take the first handover that verifies, and never ask for that epoch again. A gateway also passes its handovers on to its meters.

**Tried.** Not yet. The rule of [rival-handover](bug-rival-handover.md) does not carry over as it is. A meter behind one gateway has a single source, and a gateway that
three of the first operators no longer answered would strand all its meters at its next start. A gateway would first have to keep its chain on disk. A meter
could go back to its last epoch that gave it a receipt, though that would not save the readings that it had sealed meanwhile.

**Test.** `a_meter_that_has_heard_one_liars_handover_still_reports_to_the_true_committee` and `a_gateway_does_not_follow_a_handover_that_only_two_liars_serve` are expected to fail.

**Cost.** None.
