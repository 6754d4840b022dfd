# A full mesh loses readings, or has late totals

**Open.** A full mesh with a cutoff of 110 s still loses readings if its meters send at once or by signs of life, and the cutoff that cures the latter, 240 s, misses the two minutes. Put fewer meters on the link.

**Found by** an independent reading of the tests that [the planner's fix](bug-burst-needs-wider-link.md) had replaced.

**Cause.** That fix asks for more time, and sends no less.

**A fix to try.** Let meters with signs of life send from the start of the window, once a sign has confirmed the reading.

**Test.** `a_cutoff_of_110_s_loses_none_of_a_burst` and `nor_of_twelve_seconds_halfway_to_it` are expected to fail.
