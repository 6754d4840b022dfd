# floor-outlasts-rejoin: `rejoin --accept-risk` could not pass the anchor's floor

**Fixed.** If all who had an interval's totals were restored after they had finished it, no command could run it again, and it held up all later totals for good.

**How it showed.** By reading, and then in a worker's test. The rejoin succeeded, the round opened, and a moment later the node sat the interval out again.

**Cause.** A rejoined round overwrites its cell, but the anchor refuses any write below the floor, and nothing lowers a floor. The record's own floor goes back with a restored machine, so a node with no anchor could rejoin.
What was left was to wipe the anchor, which the manual forbids.

**Fix.** A round that opens on its operator's word goes on without its cell if that is below the floor. After a restart it needs that word again.

**Test.** `an_interval_below_the_anchors_floor_is_sat_out_until_its_operator_accepts_the_risk`.

**Cost.** The command can now give a second total to an interval that the anchor knows to be finished. That is the risk that it states.
