# A meter whose UDP is blocked follows a handover too slowly

**Open.** A meter that has a gateway, cannot reach the operators and has missed a rotation, as each `submit` has, takes 78 s to follow it and loses that reading. Give it `--no-direct`.

**Found by** an independent test of the meters' fixes. 3acd3b40 does the same.

**Cause.** It takes a gateway's word only after every operator has had its turn.

**A fix to try.** While a reading waits and the offer is unopposed, ask all operators at once.

**Test.** `a_meter_that_reaches_only_its_gateway_follows_a_missed_handover_in_time` is expected to fail.
