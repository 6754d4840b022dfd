# After a backlog, two liars can hold a receipt up for a further minute

**Open.** After a long backlog, two lying relays can each keep a meter waiting for its receipt for up to 30 s more. The reading is counted, and the totals are not delayed. Allow two minutes for a receipt.

**Found by** [an attack on an overloaded committee](../attacking-overload.md#the-slowest-receipts). Beside two liars, the slowest of two million meters waited 91 to 103 s.

**Cause.** Before the cutoff a meter asks for fresh witnesses only once. After that, what honest operators said long ago makes a liar's word enough for a long wait.

**Tried.** Fresh witnesses after every long wait pass the test below. But they triple a waiting meter's probes in a stall, just when [it should give way](../waiting-meters.md), and `busy_relays_make_a_meter_ask_little_more_often` then fails with 11.0 requests for 10.5.

**Test.** `nor_does_what_they_said_several_waits_ago` is expected to fail.
