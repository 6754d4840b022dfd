# fractional-steps: a coarse register whose step is no whole number of Wh passed as cover

**Fixed.** A register that counted in steps such as 62.5 or 13⅓ Wh, as a counter of 16 or 75 pulses to the kWh does, gave readings for good. If all the other counted meters were alike, the total showed the one finer home's reading to a few Wh, up to a multiple of that step.

**How it showed.** It was what [offset-steps](bug-offset-steps.md) left. A register with 16 steps to the kWh still gave readings after 200 intervals of a changing load.

**Cause.** Rounded to whole Wh, its movements are 62 and 63, which have no common divisor.

**Fix.** At each boundary the meter tries every whole number of pulses to the kWh up to 90. A rate fits while import has stayed within 1 Wh of a whole number of pulses. It gives no readings once the same rates have fitted through 64 intervals that each differed from the one before.
That takes a constant time. [The time until then](bug-steps-found-late.md) is left, and begins anew at each start of the program.

A model of the rule was run on a week of the 537 Swiss homes. In it, the count went on while any rate fitted.

| changing intervals | readings lost | intervals until 16 pulses to the kWh are found: median | for nine homes in ten |
|--:|--:|--:|--:|
| 8 | 410 | 8 | 19 |
| 12 | 22 | 13 | 27 |
| 16 | 0 | 17 | 36 |
| 32 | 0 | 35 | 73 |

With rates up to 99, each tried on single movements, 22 homes lost 5,321 readings even at 64. So steps between 10 and 11.1 Wh pass, as those of 10 Wh do. Export is not tried, and nor is a rate that is no whole number.
Storing the state was built and undone. It took the outbox's record from 236 to 256 bytes, and beyond that each write costs a small meter an erase.

**Test.** `a_register_whose_coarse_step_is_no_whole_number_gives_no_reading` is the first reproduction, now for every rate up to 90 and six finer ones, and fails without the fix. `a_counter_of_coarse_pulses_gives_readings_again_once_it_is_made_finer` guards the way back.

**Cost.** 45 multiplications at each boundary, and about 0.5 KB of a Cortex-M0's flash. No format changes.
A sound register under some perfectly steady loads, such as 50 or 250 W, [at first passed for a coarse one](bug-steady-load-passes-for-pulses.md).
The new layout of the stack made `test_the_instructions_depend_on_neither_the_reading_nor_the_key` fail by one instruction. The compiler compared the time of a mark that was not there, and so branched on stale bytes that depended on the key. `IntervalRecorder::is_before` now forbids that.

**Attack.** The meter's core was run on the 537 Swiss homes. Their own registers lost no reading. Counters of 16, 75 and 90 pulses to the kWh gave a median of 85, 72 and 73 readings in the week, and at most 167 in nine homes of ten.
Some homes' counters were not found within it, which is [steps-found-late](bug-steps-found-late.md). [A steady load on a register in tens](bug-steady-tens-pass-for-pulses.md) broke it.
