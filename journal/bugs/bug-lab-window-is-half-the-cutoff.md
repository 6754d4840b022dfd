# The lab's timetable had another window than its meshes

**Fixed.** The lab's committee always had a window of half the cutoff. So meters that sent over 96 s worked out their share of a link from 55 s, and the checks of meshes did not play the manual's timetable.

**Found by** reading the lab's scenarios.

**Cause.** `scenario.toml` had no window.

**Fix.** It has `window_s`. `gridsum-lab scenario` writes it for shared links with a longer window, and so does the promise check.

**Test.** `the_timetable_has_the_scenario_s_window`.

**Cost.** Earlier figures of meshes on real nodes are for the shorter window.
