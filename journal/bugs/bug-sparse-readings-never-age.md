# Readings that are over a day apart outlast `--keep-days`

**Open.** A meter that gets no receipts, and whose readings are over a day apart, does not remove them after `--keep-days`.

**Found by** an independent test of the meters, with `request --keep-days 2`, intervals of 15 minutes and a right clock. With a reading every two days, all 32 were kept, over 62 days. With one a day and one extra in the next interval, 56 of 64 were kept. Readings in each interval, hourly or daily went after two to three days.

**Cause.** Since 32bf67f8, without the operators' word, `Outbox::time_reached` counts each reading for the shortest step between two. A step of over a day counts as nothing, and one short step sets the worth of all.

**A fix to try.** Count a longer step as one day. That would end the first case, but not the second.

**Test.** `it_forgets_readings_that_are_over_a_day_apart_too` is expected to fail.

**Looked at again.** To count each step for itself, up to a day, brings back [wrong-clock-empties-outbox](bug-wrong-clock-empties-outbox.md): in `nor_do_those_whose_intervals_the_caller_took_from_that_clock`, four jumps would count for two days and remove the true reading. So would the fix above. Neither was built.
