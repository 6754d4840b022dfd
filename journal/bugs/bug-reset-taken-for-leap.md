# reset-taken-for-leap: a young register that is reset loses the energy before

**Fixed.** If a register was reset under the same serial number, to a value that it had had since its last statement, the energy in between was not billed, and the district could be told that too little was stated.

**How it showed.** In a random town of real meters (seed 10,034), once those played such resets. A home was billed 63 kWh for 249.

**Cause.** The sieve leaves out all points above the value that a register falls to, if an earlier point fits that value. It does not ask whether they were reached by a leap. By reading, it also takes a reset for a dip once the register has counted back to its old level.

**Fix.** A fall to under half its level is a reset. The points before it are left out only if one step before it is an eighth of its depth, and those after it only if one step on the way back is.
For a step over a gap, the most that the register has risen in one interval is first taken off for each missing point.

**Test.** `a_reset_to_a_value_that_the_profile_holds_costs_only_its_own_intervals` and `a_reset_is_not_taken_for_a_dip_once_the_register_is_back_at_its_old_level` fail without the fix. Seed 10,034 now passes.

**Cost.** The samples cannot always tell the two apart, and the invoice is marked either way. A young register that doubles by an error in more than eight even steps, and falls back, is billed for that.
A reset to over half the level, or by less than eight of the largest steps, is still taken for the end of a leap. Both are open as [shallow-reset](bug-shallow-reset.md).

**Attack.** Only read. Whichever way the sieve decides, the stay has a gap or unmetered time, so its invoice is not exact.
