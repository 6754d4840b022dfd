# A gateway whose clock was outside the certificates needed five operators to correct it

**Fixed.** A gateway whose clock was outside the operators' certificates passed on no reading if only three or four of them had `https`, or if its datagrams could not reach them.

**Found by** the author of the fix of [gateway-clock-fails-tls](bug-gateway-clock-fails-tls.md), of which it was what was left.

**Cause.** The time for certificates came by datagram and had no nonce, so a quorum had to confirm it over TLS.

**Fix.** [Three operators sign it with the gateway's nonce](../time-for-certificates.md), on the port that takes uploads.

**Tests.** `test_it_does_so_too_if_only_three_of_them_have` was expected to fail. `three_operators_set_it_either_way_and_neither_replays_nor_two_liars_do` has the attacks, and no UDP. `a_connection_draws_one_answer_that_needs_no_token` bounds what strangers get.

**Cost.** A stranger can draw one signature for each connection, of which a node takes 2,048 a second.
