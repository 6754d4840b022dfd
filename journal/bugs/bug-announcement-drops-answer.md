# A reading never gets its answer once the next committee but one is announced

**Open.** In firmware, a reading that still lacks its answer when its meter has followed a handover and hears of the next change never gets one. It counts all the same. That takes an outage and two changes of the committee within a day. `gridsum-meter` gets the answer.

**Found by** an independent test of d9c22dcf, on real processes. `submit` ended with 3 however often it was repeated, with all seven well and the meter on the list.

**Cause.** A meter keeps two committees, and the oldest made room without regard to waiting readings. Such a reading was then dealt to a committee that had never been in charge of it.

**Fixed on Linux.** The meter keeps the committee of each reading that lacks its answer, and a new process takes it from `committees/`. `a_reading_gets_its_answer_though_its_committee_has_made_room` and `and_one_that_had_no_answer_then_still_gets_it` fail without that.

**Not tried.** Firmware has no heap for a third committee. It could put off an announcement while such a reading waits, but would then lose live readings in a stall for the sake of an old receipt.

**Test.** `so_does_that_of_firmware` is expected to fail.
