# An operator that had left was still a peer once the old secrets were gone

**Fixed.** For up to a quarter of a second after a node had erased an epoch's secrets, it still spoke with an operator that had left with that epoch. The leaver got public totals, and no report.

**Found by** CI, where `a_removed_operator_and_its_epochs_reports_are_refused` failed once. It restarts the leaver as soon as the last old key is gone. The leaver's log shows totals arriving 50 ms after its start.

**Cause.** Both the secrets and the peers follow the oldest live interval, but each by a timer of its own: 200 ms and 250 ms.

**Fix.** The peers change under their lock in the same step that publishes that interval. A wait in the test would have passed too, but the test's demand is the right one.

**Test.** `an_operator_that_has_left_is_no_peer_from_the_moment_at_which_its_epochs_secrets_may_go`, on the simulated clock.

**Cost.** None.
