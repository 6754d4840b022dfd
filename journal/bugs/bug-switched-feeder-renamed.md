# A feeder that was switched to another substation lost its name

**Fixed.** `F1` became `Hill: F1`, so its topic, its series and its Modbus point went stale.

**Found by** an internal trial that played a utility's week.

**Cause.** [A name stayed in its substation](bug-feeder-name-goes-to-namesake.md), so that it would not go to a namesake.

**Fix.** It follows if all of its districts have gone to one feeder, and that is the only one of its name in a network of several substations. The point then sums the same homes as before.

**Test.** `test_a_feeder_that_is_switched_whole_keeps_its_name`.
