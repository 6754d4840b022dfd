# failed-read: one failed read of the flash made a reading late

**Fixed.** If a meter's storage failed once just as a report was due, the reading was not sent for five minutes, and was late.

**How it showed.** With 30 s left and one failed read, nothing was sent by the cutoff.

**Cause.** `Device::poll_transmit` put the reading off after any error.

**Fix.** Until the cutoff, a report whose storage has failed is tried again each second.

**Test.** `one_failed_read_does_not_make_a_reading_late` is the first reproduction, and fails without the fix.

**Cost.** None.

**Attack.** Only read. Nothing was found.
