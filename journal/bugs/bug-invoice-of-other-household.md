# After a move, the manual's steps gave each household the other's invoice

**Fixed.** `office invoices --meter` prints only the household of the day that `--period` names. If there are several and no day is given, it prints nothing.

**Found by** an independent test that played the leads of the others.

**How it showed.** The output had both invoices, of 7 and 560 kWh, and the home's check could not read it.

**Cause.** The command could pick a meter, but not a household.

**Fix.** As above. It names the other stays on standard error.

**Not done.** A meter's folder keeps its last statements, whoever lives there.

**Test.** `a_homes_invoice_has_nothing_of_the_household_before_or_after` fails on the earlier program. Its script passes, with `GRIDSUM_ACCEPT_ONE_DISK` set, since it has one disk.

**Cost.** A program that wants all of a meter's invoices needs `--every-household`.
