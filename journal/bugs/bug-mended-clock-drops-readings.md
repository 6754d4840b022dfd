# A jump of the clocks for four seconds lost all readings for 15 minutes

**Fixed.** A node that followed a jump on its peers' word returns at once to its former time, if its wall clock does within 15 minutes. [What happens during the jump was a bug of its own.](bug-restarts-confirm-jump.md)

**Found by** an independent check of the promises.

**How it showed.** All clocks were 30 s behind for four seconds, in which three nodes restarted. With the clocks right again, 0 of 180 readings were counted in the next three intervals, and every node said that it was ready.

**Cause.** The three believed their clocks at their start, and so confirmed the jump to the other four. The mending was then a jump that nobody could confirm.

**Fix.** The four remember the time that they left. When they return to it, they confirm it to the three.

**Test.** `a_jump_that_three_restarted_peers_confirmed_ends_as_soon_as_the_clocks_are_mended` failed before the fix. The first case now passes on real processes.

**Cost.** A node whose wrong clock was corrected follows it again if it shows the very same error within 15 minutes.
