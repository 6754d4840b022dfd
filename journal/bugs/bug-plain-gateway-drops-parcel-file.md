# A gateway without a mesh's settings dropped the parcels that it had taken over

**Fixed.** It took over a dead gateway's parcels, and died while still cut off. All four readings were `late`.

**Found by** a test of [the fix that caused it](bug-parcel-file-has-no-owner.md).

**Cause.** It removed their file as soon as it had read it.

**Fix.** It holds the file's lock, and keeps the file as a mesh's gateway does, until operators have the last of those parcels.

**Test.** `the_parcels_of_a_gateway_that_reaches_no_operator_outlive_its_deaths` has such a gateway among its deaths.

**Cost.** Until then, a mesh's gateway with the same `--handovers` does not start beside it.
