# A leap that the same telegrams' power contradicted became a reading

**Fixed.** A register that leapt by up to 1.5 kWh in ten seconds was believed, though the source showed a steady 600 W. The total and the bill were wrong, and unmarked.

**Found by** an internal review, which did not uphold that part of [uncontradicted-sample](bug-uncontradicted-sample.md) as a limit.

**Cause.** The power was held only against a register that lags.

**Fix.** A household's rise is a leap too if it needs 25 kW more than twice the highest power of the last 75 s. It may have built up since the register last moved, and for 30 s before. With a telegram every 10 s that catches about 300 Wh, and with a register that is updated each minute about 650.

A register that works [must never be blamed](bug-power-blames-working-register.md), so the margin is wide: a sensor may show one phase, and a register may move a minute after a charger has stopped. Nothing is judged until a register has once moved by 100 Wh at most, as the power explains, which spares coarse ones. Nor is it where samples are over a minute apart, or for an industrial meter.

**Test.** `a_leap_that_the_power_contradicts_is_no_reading` fails without the fix. `a_register_that_works_never_passes_for_one_that_leaps` guards the other side.

**Cost.** A household that draws over 25 kW which its power does not show loses that reading.
