# first-sample-forgets-falls: a new meter's wrong first sample has the old one's leap billed as exact

**Fixed.** If a register leapt before a period's end and fell back after it, the meter was replaced, and the new one's first sample was far too low, the invoice held the leap and was marked exact.

**How it showed.** In an attack on [leap-before-swap](bug-leap-before-swap.md). The new meter's first sample was 0, and 680 kWh were stated for 672. With a true first sample the statement is right or marked.

**Cause.** `RegisterHistory::forget_all_but_latest` drops all falls, also those of the device before.

**Fix.** It keeps the falls of other devices than the latest.

**Test.** `a_leap_is_not_stated_as_exact_though_the_next_meters_first_sample_is_too_low` failed without the fix.

**Cost.** None so far.

**Attack.** Only read. The count of contradictions now marks that stay too, and neither a swap nor a first sample changes it.
