# A node said that a sound anchor had lost data

**Fixed.** "The anchor has lost what this node wrote" was logged, and `GridsumAnchorBehind` raised, although the anchor had lost nothing.

**Found by** an independent test of upgrades from 3acd3b40, at all five operators of one run.

**Cause.** A new round took the anchor for blank if the record had a floor and the anchor none. But the record's floor rises first, and the anchor's with a later write, up to 10 s after. That can happen once in a deployment's life, and the test upgraded at just that age.
The refill raised the same alert whenever it barred a cell, even after a plain restart of the anchor.

**Fix.** The anchor must also lack the cell of the last interval that the record has finished. [The refill](bug-refill-skips-short-log.md) names the stamp that it has read, which raises no alert.

**Test.** `a_new_round_says_that_its_anchor_has_lost_data_only_if_it_has`.

**Cost.** One more read, where the alert was raised before.
