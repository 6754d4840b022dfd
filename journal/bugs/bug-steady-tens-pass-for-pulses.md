# steady-tens-pass-for-pulses: a sound register that counts in tens was taken for a coarse one

**Fixed.** A register that counts in steps of 10 Wh, as most do, gave no readings after 17 hours or more under some perfectly steady loads, such as 250, 500 or 750 W.

**How it showed.** In an attack on [steady-load-passes-for-pulses](bug-steady-load-passes-for-pulses.md). Of 3,000 loads up to 1 kW, 16 lost readings within 400 intervals. Under 500 W, 333 were lost.

**Cause.** Under 500 W the register moves by 120 and 130 Wh in turn, and its few values within a kWh fit a rate by chance. That fix allowed for rounding to 1 Wh only.

**Fix.** A movement counts as a change only if it differs from the last by more than 10 Wh. None of those loads then loses a reading, on a register in steps of 1, 2, 5 or 10 Wh.

**Test.** `so_does_a_register_that_counts_in_tens`, which fails without the fix.

**Cost.** The finest counters are found a little later. On the Swiss homes, 90 pulses to the kWh give a median of 73 readings first, where they gave 71. With 16 or 75 pulses the median is the same.

**Attack.** It held. The 537 Swiss homes, half of them in tens, gave as many readings in two weeks as before the fix. By reading, it can only count fewer changes, so it costs no home a reading.
