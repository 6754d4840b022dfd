# samples-pace-reports: samples that came at each change showed the load in a report's timing

**Fixed.** If a script or a firmware gave a sample whenever a register moved, the moment at which the report left showed the network how much power the home took at the close, and nothing could be set to prevent it.

**How it showed.** It is what is left of [send-time-shows-load](bug-send-time-shows-load.md). With a sample for each Wh, a report left 12 s after the close at 300 W, and 1 s after it at 3,600 W.
Telegrams and the example firmware keep a steady pace, and are not affected.

**Cause.** A reading waits for the first sample after the close, and often for the second.

**Fix.** `run --paced-by-use` does for any live source what is done for Home Assistant. Firmware sets `is_paced_by_use`, and calls `gridsum_tick` each second.

Whoever connects the source must say so. The meter cannot find out: a steady sampler in a home with a steady load gives the very samples that one at each change does. To set it for every meter would put a whole fleet's reports into 4 s, and halve their time to the cutoff.

**Test.** `a_reading_does_not_wait_for_the_next_row_if_rows_are_paced_by_use` runs the program, which had no such option. `a_meter_that_is_sampled_at_each_change_sends_at_the_same_moment_whatever_the_load` was the expected failure, and now has the setting and its ticks.
`a_tick_ends_the_interval_halfway_to_the_cutoff_only_if_samples_are_paced_by_use` calls the C library.

**Cost.** One option, one field in `GridsumConfig` and one call. A meter that sets it pays [what Home Assistant's do](bug-send-time-shows-load.md).

**Attack.** [A meter that is not told](bug-untold-pace-shows-load.md) is left. The rest was only read, with its tests run.
