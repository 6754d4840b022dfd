# doomed-reports: a slow meter that had been held up made one late report after another

**Fixed.** Where the cutoff is longer than an interval, a meter that takes most of an interval to make a report lost many readings after one hold-up.

**How it showed.** In an attack on the fix of [skipped-reading](bug-skipped-reading.md). A meter that needs nine tenths of an interval lost nine readings in a row, where only two were beyond saving.

**Cause.** That fix chose the reading whose cutoff came next, however near that was. It had passed once the report was made, and the next was then almost as near.

**Fix.** The device notes how long its last report took to make, and prefers an older reading only if that much time is left for it.

**Test.** `a_slow_meter_that_was_held_up_begins_no_report_that_it_cannot_finish_in_time`. It fails without the fix.

**Cost.** 16 bytes of RAM. A hold-up that begins just as a report is made is taken for slow making, so the newest reading then goes first, once.

**Attack.** Only read. A clock that jumps ahead while a report is made passes for slow making, which lasts until the next report. Nothing worse was found.
