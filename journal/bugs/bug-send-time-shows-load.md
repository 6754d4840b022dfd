# send-time-shows-load: the moment at which a report left showed the home's load

**Fixed.** With Home Assistant's sensors of a pulse counter, whoever saw a meter's datagrams could tell the home's power at each close, and so its reading while the load was steady.

**How it showed.** In virtual time, with sensors that change once for each Wh. A meter whose own moment is early sent 0.5 s after the close at 7,100 W, 2 s at 2,300 W, 3.5 to 5 s at 1,010 W, 9.5 to 13.5 s at 430 W, and 14.5 to 23 s at 210 W.
That takes no neighbour and no key. A meter whose moment is later showed only low loads. A power sensor that changes every second hid it.

**Cause.** A poll is a sample only if a sensor has changed. A reading left once the first sample after the close had come, and since [register-dip](bug-register-dip.md) the second, which made the delay a measure of the pace.

**Fix.** With this source a reading leaves at a fixed moment of the meter's own, just over halfway to the cutoff. If no sample has come by halfway, `Meter::tick` lets the last one before the close end the interval.
[Other sources whose samples follow the load](bug-samples-pace-reports.md) can ask for the same.

**Test.** `when_a_report_leaves_does_not_show_how_much_the_home_uses` is that case, from 67 to 7,100 W. It failed without the fix, and now finds one moment for all.
With four real nodes and a stand-in whose sensors stood still from just before each close until after halfway, every reading was saved.

**Cost.** Such a meter sends 32.5 to 36.3 s after the close by default, where it was 0 to 30, so it has less time for lying relays. That moment shows that it reads Home Assistant.
With a cutoff under twice the tolerance, a reading that has no sample from the tolerance before the close until its moment still waits for one. No format changes.

**Attack.** With fresh times, reports from samples every 1 s and every 23 s left at the same moment. With old ones, [only one of them left](bug-stale-time-shows-load.md). Both ran on the meter's core, without Home Assistant.
