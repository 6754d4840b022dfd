# Readings that are over a day apart outlast `--keep-days`

**A limit.** A meter that gets no receipts, and whose readings are over a day apart, did not remove them after `--keep-days`. That is mended, but for a machine on which the program never runs twice, six hours apart, in one boot.

**Found by** an independent test of the meters, with `request --keep-days 2`, intervals of 15 minutes and a right clock. With a reading every two days, all 32 were kept, over 62 days. With one a day and one extra in the next interval, 56 of 64 were kept. Readings in each interval, hourly or daily went after two to three days.

**Cause.** Since 32bf67f8, without the operators' word, `Outbox::time_reached` counts each reading for the shortest step between two. A step of over a day counts as nothing, and one short step sets the worth of all.

**A fix to try.** Count a longer step as one day. That would end the first case, but not the second.

**Looked at again.** To count each step for itself, up to a day, brings back [wrong-clock-empties-outbox](bug-wrong-clock-empties-outbox.md): in `nor_do_those_whose_intervals_the_caller_took_from_that_clock`, four jumps would count for two days and remove the true reading. So would the fix above. Neither was built.

**Fix.** Both of those asked the clock, or intervals that came from it. Linux has an uptime that nobody sets. The folder's `ages.json` marks the newest reading every six hours at most, and adds up the uptime that passes after each mark. Readings up to a mark go once that is `--keep-days`. With a reading every two days, 2 of 30 are now kept.
The first design also counted the uptime before the first look of a boot. An internal review showed that a folder which moves to a machine with 300 days of uptime would then lose everything at once.

**What is left.** Without the operators' word or an uptime, sparse readings are the very input of `nor_do_those_whose_intervals_the_caller_took_from_that_clock`, which must remove nothing. The review upheld that as a limit.

**Test.** `readings_go_once_the_machine_has_run_for_as_long_as_they_are_kept`. The expected failure gave no uptime, and so became the pin: `only_the_uptime_ages_readings_that_are_over_a_day_apart`.
