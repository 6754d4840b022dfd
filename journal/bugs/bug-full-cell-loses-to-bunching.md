# A cell with room for little but parcels loses some of them in each interval

**Open.** With 37.5 kbit/s for each 1,000 meters and a cutoff of 110 s, an interval can lose more than the 0.5% that is allowed. A cell of 500 meters loses more than one of 1,000. Give a cell 50 kbit/s for each 1,000 meters, which loses none, or what `gridsum mesh` asks for.

**Found by** real processes, once [the quiet time](../a-cells-quiet-time.md#on-real-processes) was mended and no meter asked for the time in the window.

**Cause.** Parcels and deferrals need 97% of the window. Meters' moments are random, and bunch by more than a queue of 2 s holds. Each datagram that it drops costs a probe and its answer, a quarter of a parcel. A capture showed 25 to 50 probes in every 10 s of a bad window, and the last meters to send then have no room.

The gateway's model, with no upkeep at all, loses 0 to 12 of 1,040 on ten seeds, with a mean of 0.28%. Of 480 it loses 0 to 24, with a mean of 2.3%.

**Tried.** [The stretch and the timeouts](../full-cells.md) were tuned. The gateway also pushed up to 30 receipts into gaps in the first seconds, which filled the queue early. It now sends none before the cutoff on such a link. Real processes on busy cores then still lost up to 3.0% of 1,000, and 5.8% of 500.

**A fix to try.** Fewer bytes: a deferral of 36, or a parcel without CoAP's options, would add half to the slack. Moments that are handed out evenly, and not drawn, would end the bunching.

**Test.** `and_a_cell_of_half_the_size_loses_no_more_than_that_in_any_interval` is expected to fail.
