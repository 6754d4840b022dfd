# hourly-register: a register that moved hourly gave 0, 0, 0 and the whole hour

**Fixed.** Some meters update their registers only every hour, though telegrams come every few seconds. Four quarter hours of 330 Wh were reported as 0, 0, 0 and 1,320, with no warning.

**How it showed.** With a made-up recording that has this trait of Nordic ports. Each telegram said 1.320 kW.

**Cause.** Only the source for Home Assistant held the registers to the power.

**Fix.** One watch does that for every source that shows a power. A register *lags* once it has stood for 75 s of a power over 20 W, and that has come to over 20 Wh. No reading starts or ends at a sample that lags, the log names the cause, and the statement is marked.

| choice | why |
|---|---|
| The samples still reach the core. | Dropping them, as was done for Home Assistant, leaves no timed interval. Such a home's statements would be blank, and so would those of every meter that shows whole kWh. |
| Only a boundary's sample counts. | A register that is updated at each boundary gives right readings, though it lags in between. |
| After a lost reading, all are lost until a register moves in time. | The hourly register would otherwise give readings whenever its home used next to nothing. |
| The 75 s hold under any load. | A register that is updated every minute would otherwise cost readings only in busy homes. |
| A power of up to 20 W is ignored. | A meter may show less than its starting current and never count it. |

**Test.** `a_register_that_is_updated_too_seldom_gives_no_reading_and_says_why` has periods from five minutes to an hour. `a_power_below_the_starting_current_silences_no_meter` and `one_that_is_updated_every_half_minute_or_at_each_boundary_loses_nothing` guard the other side.

**Cost.** Such a home's invoices are marked as estimates. Under 80 W an hourly register can give a few readings that are up to 20 Wh off before it is found. Firmware and CSV give no power, and have no such watch.
