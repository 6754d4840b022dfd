# replaced-reading-called-saved: `submit` said `saved` of a value that was not counted

**Fixed.** A command now checks that the report which got the answer holds its own reading.

**Found by** an independent test of d9c22dcf, on real processes.

**How it showed.** A meter's link was down for 3 s. `submit --wh 1000` waited for the operators' time, and `submit --wh 7` came for the same interval. Both exited with 0, and the total had 7 Wh.

**Cause.** A reading that has never been signed gives way to the next, so that a wrong clock spends no interval. The first process then signed what the folder held, and checked the receipt against that.

**Fix.** `submit`, its retry and `run` compare the signed reading with their own, and end with exit code 1 if it differs. `run` had a second such silence: a reading that the meter refused, or withdrew, was only a warning in the log, so a recording ended with 0. It now gets an outcome. The first version gave one to each interval that the meter had forgotten, so a file that grows and is played again would have failed for good after a week. Only its last interval counts now. An attack then found `none` said of a reading whose receipt another process had fetched, which `a_run_whose_reading_another_command_has_delivered_tells_what_the_receipt_says` guards.

**Test.** `a_command_whose_reading_another_has_replaced_does_not_say_that_it_is_saved` and `a_recording_whose_reading_the_meter_refuses_is_no_success`.

**Cost.** `run` prints a line with the outcome `none` for such a reading.
