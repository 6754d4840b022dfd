# A meter that is polled every four hours loses over half of its readings

**Open.** Under a long cutoff, a meter that hears the operators less often than every hour cannot date all its readings, and does not sign the rest. Their energy is billed. Firmware that calls `gridsum_declare_drift` loses none. Visit other meters every 45 minutes.

**Found by** [the measurement of mailboxes](../mailboxes.md#how-often): 25 to 32 of 46.

**Cause.** [A fresh time](../fresh-times.md) is carried back along the uptime, which may have gained a 32nd. After an hour that doubt is all the lateness that a reading is allowed.

**Fixed with a declared drift.** The declaration bounds what the counter gains, which is just what carrying a time *back* needs. So the ceiling now uses it, for a day at most, as the floor did. Forwards it would need a bound on what the counter loses, which nobody has declared. `nor_does_one_every_four_hours_if_the_meter_has_declared_its_drift` loses none, across a boot and a rotation.

**Cost.** If the declaration is false, whoever also sets the clock can now have a reading signed late, as well as early.

**What is left.** `gridsum-meter` declares nothing, since whoever feeds a Linux machine its time can slew its uptime too. The kernel's raw counter is not slewed, but stops while the machine sleeps. That was not tried. `nor_if_it_has_not` is expected to fail.
