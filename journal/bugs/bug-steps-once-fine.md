# steps-once-fine: one fine movement passed a coarse register for good

**Fixed.** A coarse register gave readings for good if it had once moved finely, as when a pulse counter is set by hand or a meter is given a coarser resolution. Among only such meters, a total showed the one finer home's reading, up to a multiple of the step.

**How it showed.** It was what [offset-steps](bug-offset-steps.md) left. After three fine intervals, a register with steps of 250 Wh still gave readings 200 intervals later.

**Cause.** The divisor was of all movements ever, and so could never rise again.

**Fix.** A fine divisor starts the count afresh, and it then takes 64 changing movements. [Until then](bug-steps-found-late.md) the register gives readings.
The number is from a week of the 537 Swiss homes. With one sample in each interval, even 16 loses no reading. With a second sample that shows no movement, 16 loses 40 readings, 32 loses 17, and 64 none.

**Test.** `a_coarse_register_that_once_moved_finely_gives_no_more_readings` is the first reproduction, and fails without the fix.

**Cost.** A fine register that shows such a pattern 64 times gives no readings until a movement breaks it. The record is no longer.

**Attack.** By reading only, and nothing was found. The count stays between -48 and 16, and cannot wrap. A coarse register that moves finely once in every 64 changes is never found, which is [steps-found-late](bug-steps-found-late.md).
