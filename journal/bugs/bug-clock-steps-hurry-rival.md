# clock-steps-hurry-rival: steps of the clock let a gateway outrun the operators

**Fixed.** If a meter had missed a handover, a lying gateway with five retired keys that could also step its clock could lead it to a false committee, though all seven operators were honest and answered.

**How it showed.** On the meter's core, in an attack on [witness-wait-never-ends](bug-witness-wait-never-ends.md). With a round trip of 1.5 s and a step every 4.5 s, back by 2 s or forward by 200 s, the meter followed the rival. Without steps it did not.

**Cause.** A step ended the turn of the operator that was sending its handover. So none finished, and the gateway's second offer stood alone.

**Fix.** While an offer waits, a source whose turn is cut short by a step begins it again, and a step back keeps the timeouts. A call that comes over 5 s after it was due counts as a step forward.
Smaller steps only make the link seem slower, so [the slowest link](bug-rival-handover-on-the-only-route.md) on which operators are heard in time is then a faster one.

**Test.** `a_clock_that_is_put_back_again_and_again_does_not_let_a_gateway_outrun_the_operators` and `nor_does_one_that_is_put_forward`. The meter was taken in both without the fix.

**Cost.** A meter may follow no handover for as long as its clock is stepped every few seconds, or its firmware calls it over 5 s late every time.

**Attack.** [A step just before an answer](bug-step-before-answer-hurries-rival.md) went unnoticed, and the meter was taken. That was run, and is fixed. Steps back were only read.
