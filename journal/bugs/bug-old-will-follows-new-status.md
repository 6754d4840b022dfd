# An old last will followed the new status

**Fixed.** After a link died with no FIN, or one of two feeds died, the status said `offline` until the next interval, while a feed was ready.

**Found by** an independent test of the connectors against real servers.

**Cause.** The status was written only with new figures.

**Fix.** It is written every three seconds. The proposal also kept the client's id in the state, but two feeds with copies of one folder would then throw each other out.

**Test.** `test_another_feeds_last_will_does_not_outlast_a_live_status`, which fails without the fix.

**Cost.** A message every three seconds, and up to that long of a false `offline`.

**Rerun.** The case that first showed it passes.
