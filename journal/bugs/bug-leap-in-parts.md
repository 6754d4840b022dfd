# leap-in-parts: a leap that came in several steps was billed as exact

**Fixed.** A register that gained too much over several intervals, and fell back after the period's end, gave a wrong invoice that was marked exact.

**How it showed.** In an attack on [leap-across-period-end](bug-leap-across-period-end.md). Four steps of 5 kWh made a statement of 692 kWh for 672, with no interval in a gap.

**Cause.** Only a step as large as the whole fall was doubted.

**Fix.** A fall that the register does not jump back from marks the last interval of each earlier stay that is still to be stated, unless it was a reset to below that stay's end.

**Test.** `a_leap_that_came_in_parts_is_not_stated_as_exact`, which fails without the fix. The random towns from seed 10,000 on play such leaps.

**Cost.** A leap that falls back between a period's end and its call marks that period's invoice too, though it may be right.

**Attack.** Two events after the fall were run, and each gave a wrong statement without a mark: [gap-hides-leap-in-parts](bug-gap-hides-leap-in-parts.md) and [reset-hides-leap-in-parts](bug-reset-hides-leap-in-parts.md).
