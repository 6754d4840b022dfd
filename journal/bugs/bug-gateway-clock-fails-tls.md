# A gateway whose clock was outside the operators' certificates lost every reading

**Fixed.** If the operators had `https`, a gateway whose clock was over a day slow, or past their certificates' end, could pass on no reading, and the slow one reported no trouble.

**Found by** an independent test of the fix of [slow-gateway-refuses-all](bug-slow-gateway-refuses-all.md). With clocks 23 hours slow or 30 days fast, 16 of 16 readings were saved. With 25 hours slow, 1970 or 400 days fast, none was.

**Cause.** The gateway checked certificates by its wall clock, and they hold from a day before their issue. So it could not fetch the signed times that would have corrected it. `ask_time` dropped that error.

**Fix.** When TLS fails, or signed times contradict its clock by over five minutes, it asks for [a proven time](../time-for-certificates.md). From then on it checks certificates by that: those of nodes, of mirrors and of the office. A request for the time that fails in TLS now shows in its log and in `gridsum status --gateway`.

**Tests.** `test_a_gateway_that_is_days_slow_reaches_operators_that_have_https` fails without the fix, and now has a fast gateway too. `three_operators_set_it_either_way_and_neither_replays_nor_two_liars_do` has the attacks.
The finder's run was played again, and all eight clocks had 16 of 16 readings saved.

**Cost.** Such a gateway reaches nobody for its first second or two. At first it [needed five operators with `https`, and UDP](bug-wrong-gateway-clock-needs-five.md).
