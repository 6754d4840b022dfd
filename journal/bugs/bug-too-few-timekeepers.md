# too-few-timekeepers: a meter that heard fewer than three operators sent nothing

**Fixed.** After a boot or a missed receipt, a meter that heard no gateway and fewer than three operators signed no reading, though one operator could have relayed it to all.

**How it showed.** It came with [banked-reports](bug-banked-reports.md). Delivery is promised only to a meter that can reach five operators, but such a meter used to be counted.

**Cause.** An operator gives only its own time. Where nothing comes back there is no cure, since a meter that signs without any word can be made to sign early.

**Fix.** Each heartbeat carries its sender's signed time. A node answers a request that is padded in full with its own time and the latest of `f` peers', as `worker/peer_times.rs` chooses them. A meter's third round of requests is padded so.
A liar's time that is ahead does no harm, since the meter goes by the earliest of the three. One that does not verify, or is another operator's, is passed over.

A meter that receives nothing at all still signs nothing, and no rule can do better: its inputs are those of one whose clock an attacker has set ahead, and whose reports would be [banked](bug-banked-reports.md).

**Test.** `one_operator_gives_a_meter_all_the_signed_times_that_it_needs` has real nodes, and `a_worker_passes_on_enough_of_its_peers_times_for_a_meter_that_hears_nobody_else` the liars. The second fails if a node gives only its own time.
`a_meter_that_reaches_only_two_operators_is_counted` was the expected failure. Its stand-ins for operators now answer as nodes do, so it shows only that the meter needs no change.

**Cost.** A heartbeat is 105 bytes longer, which changes peer protocol 4. A node signs once a second even if nobody asks, and verifies at most twelve times a second while meters do. Such a meter waits 6 to 9 s for its time if it did not ask ahead.

**Attack.** Only read, with its tests run. It is no amplifier: only a request of 1,026 bytes gets the peers' times, and `Caller::respond` sends nothing that is longer than its request.
A worker hears one worker of each other operator, so no operator can fill two places. However many ask, the choice is made once a second.
