# slow-register-shows-load: a register that is updated every few minutes is read only under a low load

**Open.** A register that is updated only every few minutes gives readings under a low load and none under a high one, which anyone can see, until it has been late three times. The line lies at a lag of 20 Wh.

**How it showed.** With an update every five minutes, a recording gave 8 of 8 readings at 150 W, and none at 900 W.

**Cause.** Under a low load it gives the samples of a register that works, in steps of 10 Wh or as a 32-bit float. To silence those would show every quiet home.

**Fixed in part.** Readings used to resume whenever the load was low again, and so showed it for good. Now, after a register has cost a reading and caught up three times, there are none until it moves twice within 75 s, or with two samples in a row.
That finding is kept in `late-moves.json`, so what is left is the time until it is first made. Samples that are minutes apart can show the same, if both catch a short load that moves the register by less than its step.

**Test.** `one_that_has_been_late_three_times_gives_no_reading_until_it_moves_quickly`, whose restart fails without the file. `one_that_is_updated_every_five_minutes_is_read_under_all_loads_or_none` is expected to fail.

**What to do.** Use a source whose registers are updated at least every minute. The log says when one is too slow.

**Upheld as a limit** by an independent review. To silence it from its first lag, and not its third, would cut the leak to one bit. But a working register with steps of 10 Wh that froze once would then be silent until its load passed 480 W, which shows the load of a sound meter.

**Opened again.** No attempt was built, and this argument has had no independent reader. In an idle home a slow register gives the samples of a sound one, whose readings must be sent. So the slow one is read while its home is idle. Under a load it is then either silent, which shows the load, or read, which puts energy in the wrong interval.
