# float-sensor-called-frozen: a sensor that is a 32-bit float was taken for a frozen one

**Fixed.** From 65,536 kWh, a sensor that is a 32-bit float moves by 8 Wh. With Home Assistant, 5 of 10 homes at 90 to 180 W lost their reading, and the log blamed a frozen sensor.

**How it showed.** With a stand-in for Home Assistant that rounds as some dongles do.

**Cause.** A sensor that showed three decimals was taken to count single Wh, and was allowed 3 Wh of lag.

**Fix.** [The watch](bug-hourly-register.md) allows 20 Wh, whatever the decimals. Sensors in steps of 10 Wh are now read too, as from any other source.
Going by each sensor's last step was not built: a float's step doubles at each power of two, and a sum changes its step with the tariff.

**Test.** `a_sensor_that_is_a_32_bit_float_gives_each_reading_within_a_step` has steps from 1 to 16 Wh, in kWh and in Wh, and across two powers of two.

**Cost.** A sensor that freezes is noticed after 20 Wh, where it was 3. From 131,072 kWh the steps are over 10 Wh, so the meter falls silent once it has [found that out](bug-steps-found-late.md).
