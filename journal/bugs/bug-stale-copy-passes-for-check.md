# After restores, a mass that waited was forgotten

**Fixed.** A node that had lost its data folder took the copy of its disowned meters for a check, if that named any meter. It then began intervals before it had read its register, and a mass that had been waiting gave cover.

**Found by** an independent test of the operators' tools. One meter was disowned, and all made backups. The registers then removed 49 of a district's 50, and all seven waited. Five were restored, the open interval was published with nobody's confirmation, and the home's 10,001 Wh could be read.

**Cause.** The fix of [first-round-outruns-register](bug-first-round-outruns-register.md) distrusted only an empty copy. But no copy tells of a mass that waits, and one from a backup may be of any age.

**Fix.** Without the data folder's own file, a node [waits for its register](../unread-registers.md). The copy still says which meters its operator has accepted, so a confirmed mass needs no second answer.

**Test.** `nor_if_the_copy_has_meters_that_were_disowned_before_that_mass`.

**Cost.** After every lost disk or restore, a node takes no part until it has read its register.
