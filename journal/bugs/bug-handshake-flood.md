# handshake-flood: a flood kept gateways from a node that had just restarted

**Fixed.** Over 2,048 new connections a second kept gateways from a node after a restart, since it had forgotten their addresses.

**How it showed.** In a new table of connections on probation, a flood took every place before an address that had shown a token.

**Cause.** The addresses that are screened apart from strangers were only in memory.

**Fix.** The node keeps them in the file `addresses` of its data folder, by the hash of their token, so that a revoked token's are dropped. It is written within 10 s of a change, and is only a hint.
A gateway that has never been there, or comes to a node with an empty disk, must still get its first request through among the flood.

**Test.** `after_a_restart_a_flood_delays_no_address_that_has_shown_a_token_which_is_still_good`, which fails if the file is not used. The test of a closed committee sees a real node write it. No real node was flooded across a restart.

**Cost.** One small file.

**Attack.** Only read: a stranger cannot add a line, a token can add only as many as it has places, and a torn or missing file costs only the hint.
