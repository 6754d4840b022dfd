# A plan of districts counts removed meters

**Open.** `gridsum districts` counts and enrols meters whose `status` is `removed`, so a district of "65" may have 45 and never get a total. Take them out of the export first.

**Found by** an independent test of the connectors against real servers.

**Cause.** `Network::read` ignores that column.

**A fix to try.** Read it as registers do, and leave those meters out.

**Test.** `test_removed_meters_fill_no_district`, which is expected to fail.
