# A gateway held parcels past the cutoff while five operators were silent

**Fixed.** Five nodes were paused 9 s before a cutoff. Of 12,000 readings, the 7,604 that needed vetting were late, though two operators ran throughout.

**Found by** an independent test of the fixes to gateways and the roster.

**Cause.** [The earlier fix](bug-vetting-waits-past-cutoff.md) passed over an operator only once it had failed to answer, which takes 10 s, whatever the cutoff.

**Fix.** Operators are waited for only half of the time to the cutoff, and at least 200 ms. Then a parcel passes that all who have answered accept. A fixed second would have let two quick liars pass junk whenever the honest were slow.

**Test.** `near_the_cutoff_a_reading_does_not_wait_for_five_silent_operators`.

**Cost.** Near a cutoff, liars can have junk uploaded if no honest operator answers within that wait. A parcel still waits out the last 200 ms if five operators have just fallen silent.

**Rerun.** The case that first showed it passes, with all 12,000 counted.
