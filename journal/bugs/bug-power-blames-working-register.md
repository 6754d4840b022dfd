# power-blames-working-register: the watch on the power silenced four kinds of honest meter

**Fixed.** [The watch](bug-hourly-register.md) took for frozen some registers that worked, and only in the sun or under a high load. So the missing reports showed that.

**How it showed.** With made-up recordings of eight intervals. 1bd5d95f gave all eight readings of each.

| meter | readings | fix, after which it gives 8 |
|---|--:|---|
| It has a backstop and no register for export, but shows a negative power. | 2 | Without that register, a negative power counts as 0. |
| Its power has no sign. | 2 | A register is excused when the other moves while the power points at it. |
| A diverter swings the power about zero, and the meter nets that. | 1 | Both are excused when the power turns twice within 75 s, with no movement between. |
| Its registers are updated every minute, at 2,500 W. At 200 W it gave 8. | 0 | A register may stand for 75 s, where it was 45. |

**Cause.** The watch took the power's sign for the register that must move, and never forgot what it had added up.

**Test.** `a_meter_that_does_not_count_export_is_read_while_the_home_exports`, `a_meter_whose_power_has_no_sign_is_read_while_the_home_exports`, `a_power_that_swings_about_zero_silences_no_meter` and `one_that_is_updated_every_minute_is_read_under_any_load`.
`a_rising_export_does_not_vouch_for_a_frozen_import` guards the other side.

**Cost.** A freeze is found 30 s later. One is [not found](bug-uncontradicted-sample.md) while the power swings, or while a meter that counts each phase by itself moves its other register.
