# leap-before-swap: a leap stayed in the statement if its meter was replaced just after

**Fixed.** If a register read too high, fell back, and its meter was replaced within a day, the statement still held the leap. A large one had the meter named as beyond its class.

**How it showed.** In a random town of real meters (seed 1023). It is what was left of [leap-across-period-end](bug-leap-across-period-end.md).

**Cause.** The profile takes no point while a fallen register is in doubt. So it never held the fall, and the sieve had nothing to go by.

**Fix.** The meter notes whether any point has followed a fall. If none has, the fall's depth is taken off the one step that rose by as much, and past the value that the register fell to. So the sieve never takes the same energy off again. From a gap it is taken only if it is beyond the class.
Where no step is such, the fall may as well have been a dip. Then nothing is taken off, and the invoice is marked as an estimate.

**Test.** `a_leap_that_has_fallen_back_is_not_stated_though_its_meter_is_replaced_soon_after`, which fails without the fix, and `a_dip_just_before_a_meter_is_replaced_costs_no_energy`. Seed 1023 now passes.

**Cost.** A last dip of less than one interval's energy can be taken off a marked invoice. The outbox's record has one more byte for each fall.

**Attack.** A wrong first sample of the next meter undoes the fix, which was run: [first-sample-forgets-falls](bug-first-sample-forgets-falls.md). A fall in two parts and a reset just before the swap were only read, and showed nothing.
