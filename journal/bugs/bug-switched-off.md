# switched-off: the utility read a home by opening its neighbours' breakers

**Fixed.** With 49 homes switched off from afar, their meters signed 0 Wh, and the total was the fiftieth home's reading.

**How it showed.** With seven real nodes and Belgian telegrams that said `0-0:96.3.10(0)`, the total was 397 Wh, which is what that home had used.

**Cause.** A meter checked that an interval's time had passed, but not that the home had its supply.

**Fix.** After `Meter::interrupt`, the interval under way gets no reading and is not timed, also across a restart. Its samples still go into the load profile. `gridsum-meter` calls it when a telegram says that the breaker is open,
or counts another power failure, even if that telegram's time cannot be used. Firmware calls `gridsum_interrupt`. [A meter that is not told](bug-unseen-outage.md) is left.

**Test.** `an_interval_in_which_the_home_was_switched_off_gives_no_reading_even_across_a_restart` and `intervals_without_supply_are_billed_and_hide_nothing_in_a_statement` failed without the fix.
`an_open_breaker_costs_every_interval_that_it_is_open_in` plays real telegrams, and `test_an_interval_without_supply_is_not_sent` the firmware. With the real nodes that total is now refused, and those beside it are exact.

**Attack.** Only read: an outage on either side of a boundary, across a restart, with a failed write, with a stale or unchecked telegram, and in the firmware's loop. No road was found beyond what is left.

**Cost.** Each outage costs its intervals' readings, and a bill with many is marked. A meter that wrongly says that its breaker is open is never counted, and its statements are blank. The C library has a new call and a new status, and a board has a new function.
