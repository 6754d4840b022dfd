# A part was larger than the broker takes

**Fixed.** With 400 districts and a broker's limit of 32 KiB, no interval arrived, and the status flapped every second.

**Found by** an independent test of the connectors against real servers.

**Cause.** Parts were cut by figures and not by bytes, and the limit in the broker's CONNACK was dropped.

**Fix.** Parts keep to that limit, and to 40 kB. A single figure that is longer still fails with both sizes in the error.

**Test.** `test_parts_keep_to_the_largest_packet_that_the_broker_takes`, which fails without the fix.

**Cost.** Each figure is serialised twice.

**Rerun.** The case that first showed it passes.
