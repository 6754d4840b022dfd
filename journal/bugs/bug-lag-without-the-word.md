# lag-without-the-word: meters that do not hear of crowding still fill a full network

**Open.** [Crowding](../crowding.md) cures a full network only once operators say the word and meters heed it. Until then a meter probes, waits and sends its last resort, [as before](bug-late-forwards-fill-network.md). That is so:

- for meters of d9c22dcf or earlier, which lost 2.2% of 7.5 million on the rig's poor link, and none of five million
- while forwards lag but fewer than `2f` peers are behind, as in a split
- in part, beside liars that deny it: ten million lost 1.2% on that link, and 7.5 million none
- if nodes start late: ten million lost 4.5% when none answered for the first 12 s

**Found by** runs of the rig, and an independent review of the replaced test.

**Cause.** A bare lag is also what one liar, a backlog of checks or a partition shows, and there further copies do harm or break a promise. A meter that acted on it failed 18 tests.

**Test.** `a_meter_that_is_only_told_of_a_lag_keeps_to_its_share_of_the_operators_links` is expected to fail. It is the first bug's old test, unchanged.
