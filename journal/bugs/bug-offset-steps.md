# offset-steps: a coarse register with an odd offset passed as cover

**Fixed.** A register that counted in coarse steps from an offset that is no multiple of them, or in a step such as 11 or 13 Wh, gave readings for good. Among only such meters, a total showed the one finer home's reading, up to a multiple of that step.

**How it showed.** It was what [odd-steps](bug-odd-steps.md) left. A register that showed 1, 251, 501 and so on gave readings.

**Cause.** One movement decided, and those are also the values of a fine register under a steady load.

**Fix.** The meter also keeps the greatest common divisor of all movements. It gives no readings while that is over 10 Wh, once 16 movements have each differed from the one before. A steady load has no such movements, and neither has an idle home.
That outlasts a reboot. A fall takes back a fine divisor, since the sample may have been wrong, but no coarse one. A swap starts afresh. [The time until then](bug-steps-found-late.md) is left.

The divisor alone had been tried before, and silenced steady loads and first readings. The number is from the 537 Swiss homes, each with its meter started at each of 576 times, and one sample in each interval.

| changing movements | starts that lose a reading, of 309,312 | intervals until steps of 250 Wh are found: median | for nine homes in ten |
|--:|--:|--:|--:|
| 8 | 505 | 14 | 37 |
| 12 | 20 | 21 | 59 |
| 16 | 0 | 29 | 79 |

**Test.** `a_register_whose_changing_movements_share_a_step_of_over_10_wh_gives_no_more_readings_whatever_its_offset` and `coarse_steps_are_remembered_across_reboots_and_dips_and_until_the_meter_is_replaced` fail without the fix.
`a_fine_register_goes_on_giving_readings_under_a_steady_load_or_none` and `every_real_telegram_gives_readings` guard the honest meters. The first reproduction has a steady load, so it is the test of what is left.

**Cost.** One more divisor in each sample, 13 more bytes in the outbox record, and about 0.7 KB of flash on a Cortex-M0.
A made-up load that only ever moves the register by nothing or by one amount of over 10 Wh is taken for such steps. `rotations_under_siege.py` had one, and now moves by two amounts.

**Attack.** One fine movement passed a coarse register for good, which is [fixed](bug-steps-once-fine.md). [A step that is no whole number](bug-fractional-steps.md) did too.
An honest meter can be silenced, but only until one movement breaks the pattern. It takes a steady load on a register that is refreshed less often than it is sampled, or chance, just after a first start, a swap or a fall.
The old load of `rotations_under_siege.py` was exactly that of a register with steps of 101 Wh, which must now be refused. The new one has the same totals and limits. In one run with the debug programs, all 24 totals were exact and counted all 56 meters.
