# Under a long cutoff, a meter that reaches only two operators was not counted

**Fixed.** If the cutoff was long, a meter that reached no gateway and fewer than three operators signed no reading in time.

**Found by** the review of [fresh times](../fresh-times.md), which caused it. It is [too-few-timekeepers](bug-too-few-timekeepers.md) again, at those cutoffs.

**Cause.** An operator passes on its peers' plain times, but those have no nonce. To take them would let an attacker choose the weaker rule.

**Fix.** An operator sends its peers the root of the nonces whose requests are padded in full, at most ten times a second, and keeps their signed times for a minute or more (`worker/peer_nonces.rs`).
A meter whose first round, or on a known link its first two, has brought too few times asks each operator that it has heard twice, 1.2 s apart. It never does so in the window of a link that may be full, as an internal review demanded. The second answer has the operator's own time and the two of its peers' that lie closest to it.

To hold the request until the peers have answered would save that repeat. But public requests are answered at once and keep no state, which is what bounds a flood of them.

**Cost.** Two peer messages. A worker passes on 640 nonces a second at most, so under a flood of padded requests such a meter is no better off than before.

**Test.** `under_a_long_cutoff_a_meter_that_reaches_only_two_operators_is_counted_too` was expected to fail. Its operators now do as the nodes do. It went on failing until the meter's repeat had a new nonce, and went to the same operator.
`a_worker_has_its_peers_sign_a_padded_nonce_for_a_meter_that_hears_nobody_else` tests the node. The two have not been played together on real processes.
