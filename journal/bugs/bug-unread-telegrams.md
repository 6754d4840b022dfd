# unread-telegrams: some meters and dongles gave no reading at all

**Fixed.** Holley's DTSD545 could not be read, nor parity bits by TCP or MQTT, nor MQTT messages that end in CR, NUL or a checksum without leading zeros.

**How it showed.** Made-up telegrams with those traits were called damaged or cut short, or were passed over without a word.

**Cause.** One checksum was known, and last month's block was read as the present. Only the serial port dropped parity bits, and only MQTT's reader knew of an end other than LF.

**Fix.** The framer does all of it, for every way in ([the choices](../real-inputs.md#telegrams)).

**Test.** `holleys_checksum_is_taken_but_not_between_others`, `last_months_figures_are_left_out_wherever_they_stand` and `a_telegram_may_end_in_any_way_and_keep_its_parity_bits`.

**Cost.** A connection's first telegram, if damaged, passes the second checksum once in 65,536 times. No public telegram shows how Holley's block ends.
