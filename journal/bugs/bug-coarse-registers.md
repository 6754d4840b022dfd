# coarse-registers: among meters that show whole kWh, a total ended in one home's reading

**Fixed.** With 49 meters that show whole kWh, the last three digits of each total were the fiftieth home's reading.

**How it showed.** With seven real nodes, totals of 27,415 and 30,397 Wh held a home that had used 415 and 397.

**Cause.** Only the source for Home Assistant refused coarse registers. Any other such meter counted as cover.

**Fix.** The core gives no reading until a register has moved by something other than a multiple of 100 Wh. It remembers that across reboots, and asks again after a swap or a fall, so that one wrong sample proves nothing.
It says why it is silent, and bills as before. Noise was not added, since it would make idle registers fall. [Steps of 10 Wh](bug-last-digit.md) are left.

**Test.** `a_meter_that_shows_whole_kwh_gives_no_reading_and_is_billed` and `a_meter_that_has_counted_finely_gives_readings_across_reboots_until_it_is_replaced` failed without the fix.
`every_real_telegram_gives_readings` shows that all five in `tests/data/p1` still do. With the real nodes, all four totals are now refused.

**Attack.** Steps that are coarse but no multiple of 100 Wh [still passed](bug-odd-steps.md), which a test showed. By reading, a meter that is switched to whole kWh falls as it rounds down, and is then asked again.

**Cost.** Such meters are in no total. Nor is a home that has used nothing since its meter was started. A meter with one sample in each interval may miss its first reading: one in a hundred does, or one in ten with steps of 10 Wh. The C library has a new status.
