# A feeder's name went to its namesake

**Fixed.** A transformer was switched to another substation's new F1, which then got the name `F1`, and so the old one's point.

**Found by** an independent test of the readers' later fixes.

**Cause.** [The fix that keeps names](bug-feeder-loses-its-point.md) did not ask in which substation a name had been.

**Fix.** A name stays in its substation, and a namesake elsewhere gets its own substation's before it.

**Test.** `test_a_name_goes_to_no_namesake_in_another_substation`.

**Cost.** If a substation is renamed, so are its feeders, with a warning.
