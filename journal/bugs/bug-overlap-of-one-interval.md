# A swapped meter's two keys shared one interval

**Fixed.**

Nodes signed for the end of an overlap as soon as the rows were published, before any application could put that off. So unless the device was changed in one certain quarter of an hour, its home was missing from totals.
On four nodes of c17f7cf5, with a notice of 14, a new key held from interval 20, and the old one ended at 21.

They now sign for it once the overlap has begun, so it lasts a notice. A replaced key counts for that much longer, unless `--at-once` is given.
`former_keys_and_classes_count_in_exact_totals_that_pass_the_audit_until_the_operators_end_that` checks the length. [The design](../roster-sync.md) has more.
