# mailbox-hides-reading: a polled meter kept its reading from the head-end for half of the cutoff

**Fixed.** A visit from the window's end on gets the reading, whatever the source.

**Found by** an independent test of d9c22dcf, on real processes.

**How it showed.** With `--csv --mailbox` and the guide's timetable, two intervals of three lost all 55 readings. The head-end was told that the meters had nothing more to send.

**Cause.** Rows get a fixed moment, halfway to the cutoff, which hides their pace. That is 27 minutes under a cutoff of 50. Any meter with few samples, firmware too, could wait as long for one that would confirm its reading.

**Fix.** While its mailbox is read, [a meter waits for no sample beyond the window's end](../the-moment-of-sending.md). The fixed moment is then just before that end, so no earlier visit shows the pace.

**Test.** `a_visit_at_the_windows_end_gets_the_reading_whatever_the_source` and `no_earlier_visit_shows_the_pace_of_a_source_that_may_follow_the_load`.

**Cost.** If a visit comes before the second sample after the close, the reading leaves unconfirmed. If it comes before the first, the last one before the close ends the interval.
