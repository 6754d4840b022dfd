# A restart during a jump of the clocks counted as a boot

**Fixed.** Beside two absent operators, totals waited for them or for a person if a node's process restarted while all wall clocks had jumped, though it was back at once and its anchor stayed up.

**Found by** an independent test of the core, on real processes, in two runs of two. 70 readings were saved, and all clocks jumped by 60 s for 10 s. It was listed as a part of [clock-breaks-anchor](bug-clock-breaks-anchor.md).

**Cause.** A process notes that it runs by the trusted time, and the next one measured the gap by the raw wall clock. So any restart seemed to have taken over 5 s. The anchor's jump passed for a break, and [the two together](../anchor.md#the-permit) count as a boot.

**Fix.** The gap is measured by the trusted time if peers have borne that out to this process, and by the wall clock otherwise. To note the raw clock instead would have broken a restart in which the jump ends, and to note both needs a new format.

**No promised case is less safe.** The uptime still shows every gap in which the machine ran. The time of day is there for a machine that stood still, and whose inherited time is behind by as much. Peers bear that out only if an honest one's is within 5 s.
So a pause can newly hide only if it is that short, and the wall clock has jumped too. It matters only if the anchor has also lost what a spare wrote, which is [outside the promises](../anchor.md#reference). A pause in which the wall clock stands still has always been hidden.

**Test.** `a_quick_restart_in_a_jump_is_no_boot_if_peers_bear_the_time_out` failed before the fix. It also requires a boot where only a liar agrees, and after a pause of 6 s. On real processes the first case now has all its totals.

**Cost.** That pause.
