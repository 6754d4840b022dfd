# An upgrade from data format 2 gave an empty interval two signed roots

**Fixed.** A decision that the program of format 2 may have made is finished in that program's layout, so its root is the same.

**Found by** an independent test of the operator's tools.

**How it showed.** With two workers each, old nodes were stopped when two of them had an interval's totals. The other five were upgraded first, and signed the interval again with another root. Three honest operators had signed both.

**Cause.** The lists' roots had moved from the districts' statements to the system's, and the old log does not say what was signed.

**Fix.** A folder that is taken over from format 2 gets a mark. Its lead uses the old layout if three of the five decided seals are of lanes that only the old program seals. [Why it goes by the seals](../one-root-across-an-upgrade.md).

**Not covered.** A folder that builds 8f8c1c2c to 3acd3b40 took over has no mark. Nor has an empty one, whose operator may then sign the other root, once.

**Test.** `what_format_2_may_have_signed_keeps_its_root_and_nothing_later_has_that_layout` failed before the fix. The first case now gives one root on real processes.

**Cost.** With several workers, a lead that has judged no report writes one more batch. A folder of format 2 is not taken over on a full disk.
