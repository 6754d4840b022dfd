# leap-passes-for-return: a leap ends the watch for a dip's return

**Fixed.** If a register was too low, and meanwhile was too high or frozen for a while, its true return in a later period was billed, and the invoice was marked exact.

**How it showed.** In an attack on [gap-hides-leap-in-parts](bug-gap-hides-leap-in-parts.md). 110 kWh were stated for a band's 107.

**Cause.** The leap was taken for the return, and the dip was forgotten.

**Fix.** A fall of 500 Wh or more stays in the list once it has returned, and gives way first. It is watched again if the register falls by twice its depth. A thaw ends no watch, like a gap.
A leap that ends the watch and never falls back is [a wrong sample that nothing contradicts](bug-uncontradicted-sample.md).

**Test.** `the_return_from_a_dip_is_not_stated_as_exact_though_a_leap_has_passed_for_it` fails without the fix.

**Cost.** A fall that is watched again can cost one more reading, and mark one more invoice. The outbox's record has a byte more for each fall, and keeps up to four for good.

**Attack.** By reading only, and nothing new was found. A fall that has returned is the first to give way, so four more falls end its second watch.
