# step-before-answer-hurries-rival: a step of the clock just before an answer went unnoticed

**Fixed.** If a meter had missed a handover, a lying gateway with five retired keys that could also put its clock forward could still lead it to a false committee, though all seven operators answered.

**How it showed.** On the meter's core, in an attack on [clock-steps-hurry-rival](bug-clock-steps-hurry-rival.md). Steps of 200 s or an hour came while the meter slept, and it woke to an operator's answer. It was taken in all four runs.

**Cause.** A step showed only as a call long after the timeout, and an answer set the timeout anew before anything looked. The turn then seemed to have run out.

**Fix.** An answer is checked for a step too, and its source then begins again.

**Test.** `nor_does_one_that_is_put_forward_just_before_a_piece_comes`, which fails without the fix.

**Cost.** While an offer waits, an answer that is handed in over 5 s after its timeout is asked for again.

**Attack.** By reading only, and nothing was found. After a jump the answer is dropped with its turn, and nothing of it is kept. A step of under 5 s past the timeout is not noticed, as before.
