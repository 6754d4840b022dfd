# A source that dropped out at a close made its reading late

**Fixed.** The last sample before a close stood for it only once the next had come, which could be after the cutoff.

**How it showed.** An independent test of the meters silenced a port from one second before a close. The reading was told `late`.

**Cause.** No timer ended an interval.

**Fix.** One does now, in firmware too. It waits for the tolerance or half of the time to the cutoff, whichever is longer, but for three quarters of that time at most. Recordings have none.

**Test.** `a_source_that_drops_out_just_before_a_close_has_its_reading_before_the_cutoff` fails without the fix.

**Rerun.** The first script passes, unchanged.

**Cost.** No later sample has confirmed such a reading.
