# forged-time-hurries-rival: on a slow link, times that do not verify let a gateway outrun the operators

**Fixed.** If a meter had missed a handover and its operators' answers took over 6 s, a lying gateway with five retired keys could lead it to a false committee, though all seven operators were honest and answered.

**How it showed.** It came with [undated-meter-slow-to-follow](bug-undated-meter-slow-to-follow.md). On the meter's core, with a reading that waited for the time, all 8 starts followed the rival at round trips of 7 and 10 s, and none at 5 s or less. Where no time was answered, none did.
The gateway need forge nothing: the honest operators' times under their new keys did the same.

**Cause.** In each round of requests, a time that does not verify brings the timeout for a handover's source back to 2 s. So no operator's turn outlasts 6 s, all pass for silent, and the gateway's second offer stands alone.

**Fix.** A refusal leaves the timeouts alone while an offer waits for witnesses, since the first offer has already shown that the link is up.

**Test.** `a_time_that_does_not_verify_does_not_let_a_gateway_outrun_operators_on_a_slow_link` failed without the fix.

**Cost.** After an outage that comes while an offer waits, silent sources keep their long turns.

**Attack.** [Steps of the clock](bug-clock-steps-hurry-rival.md) did the same harm by another road, which is closed. By reading, forged times that come before the first offer gain nothing, since that resets the timeouts anyway.
