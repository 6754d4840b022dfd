# Just after its upgrade, `roster sync` cut a swap's overlap short

**Fixed.** The earlier program had a swap adopted, and held a new home back. The new one handed that in at once, so the overlap lasted 2 intervals and not 12.

**Found by** an independent test of the operators' tools.

**Cause.** The guard went when overlaps were made to last. But one that was signed with tag 4 still ends at the next change.

**Fix.** While the last adoption has that tag and does not hold yet, `roster sync` holds rows back, and `roster change` refuses. A stolen key still goes at once.

**Test.** `no_row_is_handed_in_while_that_would_cut_a_stored_overlap_short`.

**Cost.** Once, rows wait for up to a notice.

**Rerun.** The case that first showed it passes.
