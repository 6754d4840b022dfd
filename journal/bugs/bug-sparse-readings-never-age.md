
**Fix.** Both of those asked the clock, or intervals that came from it. Linux has an uptime that nobody sets. The folder's `ages.json` marks the newest reading every six hours at most, and adds up the uptime that passes after each mark. Readings up to a mark go once that is `--keep-days`. With a reading every two days, 2 of 30 are now kept.
The first design also counted the uptime before the first look of a boot. An internal review showed that a folder which moves to a machine with 300 days of uptime would then lose everything at once.

**What is left.** Without the operators' word or an uptime, sparse readings are the very input of `nor_do_those_whose_intervals_the_caller_took_from_that_clock`, which must remove nothing. The review upheld that as a limit.

**Test.** `readings_go_once_the_machine_has_run_for_as_long_as_they_are_kept`. The expected failure gave no uptime, and so became the pin: `only_the_uptime_ages_readings_that_are_over_a_day_apart`.
