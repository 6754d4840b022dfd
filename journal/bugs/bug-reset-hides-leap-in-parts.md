# reset-hides-leap-in-parts: a leap in parts is billed as exact if the register is reset after its fall

**Fixed.** If a register gained too much over several intervals, fell back after the period's end, and was reset under the same serial number before the call, the invoice was too high and was marked exact.

**How it showed.** In an attack on [leap-in-parts](bug-leap-in-parts.md). 692 kWh were stated for 672. Without the reset the statement is marked.

**Cause.** `RegisterHistory::amend` tells whether a point came before a fall by comparing both with the register's latest value. After a reset that says nothing.

**Fix.** Each point carries [the count of contradictions](bug-gap-hides-leap-in-parts.md), which says whether it came before a fall. The fall's interval would not do, since the clock may be wrong too.

**Test.** `a_leap_in_parts_is_not_stated_as_exact_though_a_reset_follows_its_fall`, which is the first reproduction, and fails without the fix.

**Cost.** That of the count.

**Attack.** Only read, beside the random lives of [the count](bug-gap-hides-leap-in-parts.md), which have no resets. Nothing was found.
