# rival-handover-on-the-only-route: a meter that hears only a liar takes its handover

**A limit.** Whoever has five signing keys of a meter's last known committee, and is all that the meter hears, as its gateway or its network, can lead it to a false committee. So can a near gateway with those keys, if no operator answers within 30 s, or within 2 s after two searches in which none did. For `submit` under a short cutoff, it is [a third of the cutoff](bug-blocked-udp-holds-handover.md) after two runs. The meter is then not counted, and its readings can be opened, until its record `epochs` is deleted. Destroy retired keys, and give meters a recent committee file.

**How it showed.** It is what is left of [rival-handover-takes-meters](bug-rival-handover-takes-meters.md). In the test the operators are jammed for half an hour, and the gateway lies.
Operators that are 40 s away, beside a near gateway, are not heard in time either. For a meter that is several rotations behind, 12 s can be enough, 8 s if one operator lies, or 5 s if two lie or are gone.
A liar that is an operator must be [all that the meter hears for a day](bug-few-witnesses-strand-meters.md).

**Cause.** All that a meter knows of its committee is public keys. One who has five of the secrets and the meter's only route can give it the very bytes that an honest gateway would give after a true handover to that committee.
So no rule in the meter can follow the one and refuse the other. The operators' pieces are not signed, and signing them with the same keys would change nothing.

**Tried.** Asking every source first, and refusing if any offers a rival, is built. Never taking a gateway's word would strand every meter that has no other route.
Going back later would not save the readings that were sealed meanwhile. It would also need a third committee in a meter's RAM, and would give the same keys a way to take a meter that is up to date.
A cure needs signing keys that are erased with their epoch, which changes every committee file.

**Test.** `a_meter_that_has_heard_only_a_lying_gateway_still_reports_to_the_true_committee`, `a_near_gateway_does_not_outrun_operators_on_the_slowest_link`
and `a_near_gateway_and_two_near_liars_do_not_outrun_operators_on_a_slow_link` are expected to fail.

**Cost.** None.

**Closed as a limit.** An operator counts among the two faults while its register is false, while it lacks its pads or its lead worker, and while a retired key of its own is not destroyed. [The limits](../../docs/limits.md) say what to do. Nothing in the product changed. What was expected to fail now passes, and pins the edge: `a_meter_that_has_heard_only_a_lying_gateway_still_reports_to_the_true_committee` became `a_meter_that_has_heard_only_a_gateway_with_a_quorums_retired_keys_is_led_astray`; `a_near_gateway_does_not_outrun_operators_on_the_slowest_link` became `such_a_gateway_outruns_operators_on_the_slowest_link`; `a_near_gateway_and_two_near_liars_do_not_outrun_operators_on_a_slow_link` pinned a round trip of 7 s beside two near liars. [Late answers now count](../one-sender.md#the-search-for-a-handover), so that edge is gone, and `nor_do_such_a_gateway_and_two_near_liars_outrun_operators_there` asserts as much.
