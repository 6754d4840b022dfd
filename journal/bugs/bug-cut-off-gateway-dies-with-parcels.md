# A gateway that reached no operator, and then died, lost the parcels that it had deferred

**Fixed.** On a thin link, a meter whose only route was a gateway lost its reading if the gateway reached no operator for some seconds and then died.

**Found by** reading the fix of [deferral-is-not-authenticated](bug-deferral-is-not-authenticated.md).

**Cause.** The gateway kept parcels only in memory.

**Fix.** Checks alone cannot cure it: if the gateway dies 10 s before the cutoff, no mesh can carry all parcels again. So a gateway for a mesh writes each parcel that has lacked three tags for half a second to a file beside `--handovers`, which the package's unit gives, and uploads those when it starts. It writes nothing while it is well.

**What is left.** A file is no help against a forger, or to a gateway that has none or loses it. [That is a limit](bug-deferral-is-checked-once.md).

**Tests.** `the_parcels_of_a_gateway_that_reaches_no_operator_outlive_its_deaths` and `a_gateway_that_cannot_write_its_parcels_still_serves`.

**Cost.** While it is cut off, a gateway rewrites the file twice a second. One that has no file, or cannot write it, logs that and serves as before. Our first version refused to start, which would have stopped those that follow the older guide.
