# An export that respelt every district lost the pool

**Fixed.** A shared register with every name in capitals had all small districts refused as `disowned`, for good, and nothing waited for the operators.

**Found by** an independent test of the fix of [renaming-refuses-totals](bug-renaming-refuses-totals.md). A town of 51 streets of 20 meters had no system total in 6 intervals.

**Cause.** Every district passed for renamed. Such meters did not count towards [a mass disowning](../mass-disowning.md), though they gave the pool no cover.

**Fix.** [No district is spared as renamed](../annexes.md#why-it-was-undone), so such an export is a mass again.

**Test.** `an_export_that_respells_every_district_is_a_mass` and `nor_does_one_that_respells_every_district` fail without the fix. In the first case all seven nodes now wait, and every interval has its total.

**Cost.** Totals wait until the export is mended.
