# silence-shows-load: whether a meter reported showed its load

**Fixed.** With `--paced-by-use`, a quiet home had no sample near most boundaries, and so no reading. Who reported is public, so anyone could see roughly what the home used.

**How it showed.** With a row for each step of 10 Wh, a day gave 2 of 95 readings at 100 W, 26 at 300 W, 77 at 600 W and all at 1,500 W. With Home Assistant, a steady home under 60 W looked like a device that had hung.

**Cause.** The option fixed the moment of sending, but a sample still had to come within 30 s of each boundary.

**Fix.** [Signs of life](../steady-pace.md): empty lines in CSV, and for Home Assistant the meter's clock or voltage. Those are found by their ids, or given with `--alive-sensor`. A meter that has none runs by the changes of its power and energy, and is refused for good when those first stand still. It was refused at once for a while, but that also stopped every installed meter whose power wavers, and which had never lost a reading. The price of waiting is that one silence shows a low load, once.

**Test.** `homes_under_any_load_are_counted_in_the_same_intervals_and_send_at_the_same_moments` has 0, 100 and 1,500 W, five kinds of source, and steps of 1 and 10 Wh. `a_home_that_uses_nothing_has_a_reading_from_one_row_and_empty_lines` runs the program. `a_home_that_uses_nothing_is_sampled_by_its_meters_own_clock_or_voltages` and `a_meter_with_no_sign_of_life_of_its_own_is_refused_for_good_once_it_has_stood_still` cover the default for Home Assistant.

**Cost.** Scripts must write the signs. Most users of Home Assistant must enable a sensor. A meter with neither a clock nor a voltage must be read at its port.
