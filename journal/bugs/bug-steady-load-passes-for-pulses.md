# steady-load-passes-for-pulses: a sound meter under a perfectly steady load is taken for a coarse one

**Fixed.** A register that counts single Wh was taken for a coarse one after about 17 hours under some perfectly steady loads, such as 50 or 250 W. The meter then gave no readings until the load drifted.

**How it showed.** The fix for [fractional-steps](bug-fractional-steps.md) caused it, and it was found by reading the code. Of 200 intervals, the last 134 gave no reading under 250 W, and the last 128 under 50 W.
Of the whole numbers of watts from 1 to 500, 20 led to it within 200 intervals.

**Cause.** Under 250 W the register moves by 62 and 63 Wh in turn, and under 50 W by 12 and 13. Both fit 80 pulses to the kWh.
`Pulses::observe` means to take no steady load for evidence, but counts a movement as a change even if only rounding sets it apart from the last.

**Fix.** A movement counts as a change only if it differs from the last by more than 1 Wh. Another pulse adds at least 11, so a coarse register under a changing load is still found.

**Test.** `a_fine_register_under_a_steady_load_keeps_giving_readings`, which fails without the fix.

**Cost.** A counter that gives the same number of pulses in every interval is [not found](bug-steps-found-late.md). Its values are then those of a fine register.

**Attack.** 3,000 steady loads up to 1 kW were run for 400 intervals each, with samples on time and up to 1 or 10 s late. A register in single Wh lost no reading, but [one in tens did](bug-steady-tens-pass-for-pulses.md).
The 537 Swiss homes lost none in their week played twice, with one or three samples in each interval.
