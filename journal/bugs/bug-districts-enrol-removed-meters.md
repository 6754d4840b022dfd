# A plan of districts counted removed meters

**Fixed.** `gridsum districts` counted and enrolled meters whose `status` was `removed`, so a district of "65" could have 45 and never get a total.

**Found by** an independent test of the connectors against real servers.

**Cause.** `Network::read` ignores that column.

**Fix.** It reads that column by the registers' own function, leaves removed and planned devices out, and says how many.

**Test.** `test_removed_meters_fill_no_district`, which was expected to fail.

**Cost.** An export with other words under `status` is now refused.

**Rerun.** The case that first showed it passes.
