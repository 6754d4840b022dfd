# A small town does not wait for its operators

**Open.** In a deployment of up to 1,000 meters, one bad export of a register that three operators share has all totals refused, for good.

**Found by** [an independent reading of the limits](../limits-judged-again.md#not-upheld). It is the part of [false-register-refuses-district](bug-false-register-refuses-district.md) that can be fixed.

**Cause.** A mass disowning is of over 1,000 meters.

**A fix to try.** Wait too when a register newly disowns most of the roster. Several cases with real nodes play such a town, and would have to confirm it.

**Test.** `a_whole_town_is_a_mass_however_small`, which is expected to fail.
