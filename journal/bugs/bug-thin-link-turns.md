# thin-link-turns: on a thin link, two faulty relays can cost a meter most of its time

**Open.** Promise M2 allows them half of the time to the cutoff. On a full mesh a meter may first ask an honest relay only some seconds before it, which leaves little time for another try.

**How it showed.** In `mesh-liars` with seed 14130, on b8f8705c, 41 of 2,665 meters lost over half, and the worst 94 s of 102. All were counted.

**Cause.** Turns on such a link are long, so that retries do not fill its queue. Since [deep-queue-after-outage](bug-deep-queue-after-outage.md), later ones are also stretched at random. The meshes' cases kept M2 before that fix, with seed 0. It was not bisected.

**Not yet tried.** A cap on the first `f` turns together. It must not bring back that bug's lost readings.

**Test.** `two_silent_relays_cost_half_of_the_time_at_most_on_a_thin_link_too` is expected to fail.
