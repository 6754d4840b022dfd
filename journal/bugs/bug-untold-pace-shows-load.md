# untold-pace-shows-load: samples at each change show the load, unless the meter is told of them

**Open.** If a script or a firmware gives a sample whenever a register moves and does not say so, the moment at which a report leaves shows the network how much power the home took at the close. Give `--paced-by-use`, or set `is_paced_by_use`.

**How it showed.** It is what is left of [samples-pace-reports](bug-samples-pace-reports.md). Telegrams, Home Assistant and the example firmware are not affected.

**Cause.** Such a meter's reading waits for the first sample after the close, and often for the second.

**Tried.** The option is the cure where it is given. The meter cannot give it itself, since a steady sampler in a home with a steady load gives the same samples, and a meter that changed its moment on seeing them would show that. So any fix must move the reports of steady samplers too.

That was built and undone: `Meter::turn` gave every meter the fixed moment, 32.5 to 36.3 s after the close. The test then passed, and nine others of the meter's core failed. Some may only expect the old moment. Among them:

- `a_silent_gateway_costs_no_reading_where_the_cutoff_is_longer_than_an_interval` got no receipt in the time that it allows.
- `a_meter_that_was_held_up_sends_every_reading_that_can_still_count` sent two of its three.

`one_failed_read_does_not_make_a_reading_late` and two tests of rotations on slow links failed too. It would also put a whole fleet's reports into 4 s, which was not run.

**Test.** `so_does_one_that_has_not_been_told_how_it_is_sampled` is expected to fail.

**Cost.** None.
