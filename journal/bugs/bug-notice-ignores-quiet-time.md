# The ceremony accepted a notice that a late cutoff left no time to use

**Fixed.** With a late cutoff, the ceremony accepted a notice in which a full mesh could not fetch a handover. Most of its meters then lost their first reading of the new epoch.

**Found by** the model of whole devices. With 200 meters on 15 kbit/s and the default notice, a cutoff of 695 s lost about 160 readings at a rotation, one of 600 s up to 57, and one of 530 s none.

**Cause.** It reckoned with the whole interval, but meters on a tight link fetch handovers only between a cutoff and the next close.

**Fix.** It reckons with that time, and with 56 kB for each meter that uses relays. With 49 kB, one seed in four still lost readings. A gateway's figure grew in proportion, to 25 kB, and was not played.

**Test.** `a_plan_makes_room_for_the_fullest_mesh_or_is_refused`.

**Cost.** Some plans need a longer notice: 31 intervals for that cutoff. A running deployment's notice cannot change, so it needs a shorter cutoff or a wider link.
