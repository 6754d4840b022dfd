# witness-wait-never-ends: a clock that is corrected each day keeps a meter from its last honest operator

**Fixed.** A meter without a gateway, whose missed handover only one or two operators still served, was never counted again if its clock was put back by over a second at least once a day.

**How it showed.** On the meter's core, in an attack on [few-witnesses-strand-meters](bug-few-witnesses-strand-meters.md). With its clock put back by 2 s twice a day, a meter had not followed after a week. Left alone, it had. No key has to leak.

**Cause.** A step back restarts the `HandoverPoller`, which forgets the offers and since when it has waited. They are only in memory.

**Fix.** A step back keeps the offers, and moves the start of the wait back with the clock. [A restart of the program](bug-restart-ends-witness-wait.md) was left, and is fixed too.

**Test.** `a_meter_whose_clock_is_corrected_follows_the_last_honest_operator_within_a_week` failed without the fix.

**Cost.** None.

**Attack.** The fix caused half of [a new bug](bug-clock-steps-hurry-rival.md), which is fixed: the offers outlasted a step back, and the turn that it cut short was lost.
