# A swap that was put off made the displays useless

**Fixed.** If a swap was put off as the runbook says, and made later in the same period, the office refused both devices' display figures, and the old device's days stayed a marked estimate.

**Found by** an independent test of the clients, on real processes.

**How it showed.** A home that used 486 kWh was billed 848. The reason given, `cuts_statement`, was untrue.

**Cause.** The time in which the new key was first enrolled, though its device was not fitted, counted as that key's. So the old display's row seemed to cut the new device's statement in two. For the same reason a household that left at the visit got a share of that statement.

**Fix.** A stretch of the stating key that lies between two of one other key is not that key's, if the statement has room for all its metered intervals after it. The meter is then billed like one whose swap was planned once. A device that did run at that time has no such room, and is billed as before.

**Test.** `a_swap_that_was_put_off_is_billed_and_settled_like_any_other` compares three such meters with their twins: plain, with a move, and with a device that starts early. It fails without the fix.

**Cost.** None. Write such invoices again.

**Rerun.** On real processes, that home is now billed 488 kWh, like its twin.
