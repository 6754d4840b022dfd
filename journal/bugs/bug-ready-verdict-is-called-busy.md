# An operator whose verdict was ready told a probe that it was busy

**Fixed.** Beside a faulty relay, receipts came up to 12 s after the cutoff, and on a thin link over 100 s. No release had this: it came with the fix of [pending-without-report](bug-pending-without-report.md).

**Found by** the simulator, on seeds 3000000005, 3000000010 and 3000000013, and on four of the eight for thin links.

**Cause.** A probe has no room for a verdict, so it is told `pending` with no wait, and the meter makes that operator its relay. The type that guards the word `pending` turned this one into `busy`, which a meter takes for silence.

**Fix.** A verdict counts as a look at the report, as the round's own `pending` does. No other sender of that word went unchecked.

**Test.** `a_probe_whose_verdict_is_ready_is_told_to_wait_for_no_time`, and those seeds.

**Cost.** None.
