# A gateway whose clock is outside the operators' certificates loses every reading

**Open.** If the operators have `https`, a gateway whose clock is over a day slow, or past their certificates' end, can pass on no reading, and the slow one reports no trouble.

**Found by** an independent test of the fix of [slow-gateway-refuses-all](bug-slow-gateway-refuses-all.md). With clocks 23 hours slow or 30 days fast, 16 of 16 readings were saved. With 25 hours slow, 1970 or 400 days fast, none was.

**Cause.** The gateway checks certificates by its wall clock, and they hold from a day before their issue. So it cannot fetch the signed times that would correct it. `ask_time` drops that error.

**Not tried.** It could ask for the time by datagram, and check certificates by that. That changes what guards its tokens, and so needs an attack of its own.

**Meanwhile.** Have a gateway's clock set before it starts.

**Test.** `test_a_gateway_that_is_days_slow_reaches_operators_that_have_https` is expected to fail.
