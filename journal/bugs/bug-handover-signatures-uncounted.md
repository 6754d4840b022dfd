# handover-signatures-uncounted: a handover could be longer than the ceremony had reckoned

**Fixed.** After a committee of ten, a plan just within the limit could make a handover that firmware does not follow.

**How it showed.** The longest terms that the ceremony allowed, with ten signatures on their adoption, took more than 8,192 bytes.

**Cause.** The ceremony counted a quorum's seven signatures. A node publishes all that it has.

**Fix.** It counts ten.

**Test.** `the_longest_handover_that_is_allowed_fits_though_all_of_ten_members_sign_for_it` is the reproduction, and fails without the fix.

**Cost.** The cards of a plan have 195 bytes less room.

**Attack.** Read, and not run. Nothing was found.
