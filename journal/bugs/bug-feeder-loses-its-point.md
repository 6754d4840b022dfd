# A feeder lost its name and its point

**Fixed.** A later run of `gridsum districts` could rename a feeder, whose Modbus point, topic and series then went stale.

**Found by** an independent test of the connectors against real servers.

**Cause.** Feeders' names are worked out anew in each run.

**Fix.** A feeder keeps its name from the last `areas.csv`, which is looked for in `--out` and then beside `--roster`. Two named feeders that are joined get a new name, since the old would pass for another sum, and each name that goes is listed. To put the substation before every name would need no memory, but would rename them all once.

**Test.** `test_a_feeder_keeps_its_name_when_another_substation_gets_one_of_the_same`, which was expected to fail, and `test_a_name_follows_no_transformer_to_another_feeder`.

**Cost.** A name no longer shows that a small new feeder has joined it; `joined.csv` does. Without the last tree, names are worked out anew as before.

**Rerun.** The case that first showed it passes.
