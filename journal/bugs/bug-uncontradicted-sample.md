# uncontradicted-sample: a wrong sample is believed if a real home could have given it

**Open.** gridsum reports what the register shows. One that is wrong at a boundary gives a wrong reading if nothing contradicts it before the reading is sent: by up to 1.5 kWh with a sample every 10 s, or [0.3 kWh with the power](bug-leap-beside-power.md), and up to the class with one in each interval. A frozen one gives 0 unless its source also shows the power. An invoice can be wrong in the same ways, and be called exact. Give the meter a sample every few seconds, from a source that shows the power.

**How it showed.** It is what is left of [register-dip](bug-register-dip.md) and [impossible-leap](bug-impossible-leap.md).
Also left is the return from a dip of under three times the energy between two samples, which one ordinary step has passed for: random towns of real meters showed that. A bill can be wrong by such a dip, or by one for whose return a leap has passed that never falls back. [One that does](bug-leap-passes-for-return.md) is handled.

**Cause.** In each case there is a home with no fault whose samples, up to the moment of signing, are the same. A meter does the same in both, so it is wrong in one or silent in the other, and a meter with no fault must miss no reading.

| the fault | the home with the same samples |
|---|---|
| a leap that lasts until the reading is sent, and is no faster than the class allows | one that used that much |
| a register that is frozen | one that used nothing. The Swiss homes have such intervals. |
| a thaw that is no faster than the class allows, or with one sample in each interval, any thaw of a part of a sum | one that used little, and then that much. If that is beyond its class, it is named. |
| a first sample that is too low by no more than that | one that used that much after it |
| a fallen register that stays down for over 96 intervals while the other moves | one whose export was reset, and that never exports again. Silence there would be for good. |
| a period that is stated while the register is too high by no more than the class | one that used that much in the last interval |

A dip's return is believed too if the meter has [lost both of its records](bug-lost-outbox-forgets-dip.md) meanwhile. A leap across a restart of the program is [now noticed](bug-restart-hides-small-leap.md), as far as one across any gap is.

**Tried.** A reading waits for the next sample where that comes in time. Leaps that no home could make are now refused. Refusing a reading with no second sample would silence every meter that has one in each interval, and a leap that lasts a minute would still pass.

**Attack.** Five of the rows were read, and hold for a meter that sees only its registers. A telegram that also gives the power could show a frozen register, and that is not used.
The argument never covered restarts: a leap that was seen [is now stored](bug-leap-misjudged.md), and one across a restart [is now noticed too](bug-restart-hides-small-leap.md).

**Fixed in part.** The power is now used, in telegrams as with Home Assistant: [a register that lags behind it](bug-hourly-register.md) gives no reading. That leaves a lag of up to 20 Wh or 75 s, a part of a sum that freezes while the rest moves, and every source without a power.

**Test.** `a_leap_within_the_class_at_an_intervals_only_sample_is_reported_as_the_register_shows_it` pins what the reading is. The expected failure, for the invoice, is `a_leap_that_outlasts_its_statement_is_not_billed_as_exact`: 692 kWh for 672.

**Open again.** The argument above covers the reading, but an invoice could be marked. A statement could say that its source shows no power, and the office mark those. That was not built. It would mark every invoice from firmware and from CSV, and a source with power can still be wrong by 0.3 kWh at a boundary.
