# Meters behind a head-end were never counted after a rotation

**Fixed.** `request` and `response` had no way to learn of a handover.

**How it showed.** An independent test of the meters saw 8 readings saved, and from the new epoch on 10 of 10 lost.

**Cause.** Only a meter with a socket of its own asked for handovers. A response cannot carry one, since it is never longer than its request.

**Fix.** Both commands follow the handovers in the file `--handovers`. The example head-end fetches each once in a sweep, and leaves it with the meters whose requests are of an earlier epoch. Having each meter ask for pieces would have needed no change of the head-end, but four more sweeps for each handover, and a question in every sweep for good.

**Test.** `a_meter_behind_a_head_end_follows_the_handovers_that_it_is_left` fails without the fix.

**Rerun.** The first script has a head-end of its own, which carries no handovers, so it must still fail. A copy that uses the example and `--handovers` passes.

**Cost.** Head-ends and their meters' scripts must be changed. The head-end is trusted as far as a gateway that is a meter's only route. Announcements are not carried, so a stall that hides a handover costs these meters its readings.
