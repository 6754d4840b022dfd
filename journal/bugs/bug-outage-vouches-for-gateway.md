# outage-vouches-for-gateway: a meter took a gateway's rival handover just after an outage

**Fixed.** A meter whose link had been down, as at a boot before its modem is up, could follow a lying gateway with retired keys to a false committee, though all seven operators were honest and could be heard.

**How it showed.** In a test, after an outage of 70 s.

**Cause.** [A gateway's word was taken](bug-rival-handover-takes-meters.md) once every other source had had a turn, and turns from before its offer counted.

**Fix.** The gateway must make its offer twice, with every other source's turn in between, unless all sources have made the same. A meter that starts asks its gateways first.

**Test.** `turns_that_passed_while_the_link_was_down_do_not_vouch_for_a_gateway` tries 40 outages, and fails without the fix.

**Cost.** If a handover takes a running meter by surprise while all its operators are silent, it may wait them out twice. No message changes.

**Attack.** A gateway's rival lost to honest operators at round trips of 0.7 to 10 s, but [won from 7 s on once times were answered](bug-forged-time-hurries-rival.md). By reading, an outage that covers just the round between its two offers still vouches for it, as [on the only route](bug-rival-handover-on-the-only-route.md).
