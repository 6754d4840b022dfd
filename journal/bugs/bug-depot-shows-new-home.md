# A district in a depot could show a new home

**Fixed.** A district that had gone whole to a depot passed for [renamed](../annexes.md). If the registers then could not be read, and operators approved one new home in it, its total showed that home to the utility.

**Found by** an independent test of the fix of [renaming-refuses-totals](bug-renaming-refuses-totals.md), in 7 intervals of 7.

**Cause.** The mark outlasts a register that cannot be read, but the objection to rows for such a district did not.

**Fix.** While it cannot read its register, a node signs for no application that enrols a meter in a district that is marked, even if that is approved.

**Test.** The suite has none yet.

**Cost.** The rest of that application waits too.
