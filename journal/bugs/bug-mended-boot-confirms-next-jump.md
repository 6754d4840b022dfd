# The wrong time of a boot confirmed a later jump

**Fixed.** Three nodes that had once booted with a wrong clock led all seven into a jump by the same amount within 15 minutes, and an interval was signed early and empty.

**Found by** an independent test of the core. With clocks 40 s ahead, an interval was signed 27 s before its cutoff with no meters.

**Cause.** When peers confirmed the mended clock, a node kept the boot's time as one to return to, though nothing had borne it out. When the wall clock showed it again, the node trusted and offered it at once.

**Fix.** A node returns only to a time that it offered, or that peers bore out when it left it.

**Test.** `the_wrong_time_of_a_boot_is_neither_followed_nor_offered_when_the_clock_shows_it_again` fails without the fix. In the first case every interval is now signed at its cutoff, with all 70 meters.

**Cost.** A node that leaves a right time which nothing had borne out goes back to it only when three peers offer it, or after 15 minutes.
