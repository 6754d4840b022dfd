# A feeder loses its name and its point

**Open.** A later run of `gridsum districts` can rename a feeder, whose Modbus point, topic and series then go stale. Compare the old and the new `areas.csv`.

**Found by** an independent test of the connectors against real servers.

**Cause.** Feeders' names are worked out anew in each run.

**A fix to try.** Keep the names of the last tree, as for districts.

**Test.** `test_a_feeder_keeps_its_name_when_another_substation_gets_one_of_the_same`, which is expected to fail.
