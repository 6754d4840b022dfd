# The check passed keys that lacked an announced epoch

**Fixed.** Between an announcement and its handover, `gridsum node --check` passed a key folder that was restored from before the rotation. The node then lacked its keys in the new epoch.

**Found by** an independent test of the operator's tools, on real processes.

**Cause.** The check asked peers only whether the next epoch was adopted.

**Fix.** It asks for the announcement too, and fails if `f + 1` have either.

**Test.** `the_check_fails_for_keys_that_were_backed_up_before_an_announcement`. On real processes the check of the first case now exits with 1.

**Cost.** One more datagram to each operator.
