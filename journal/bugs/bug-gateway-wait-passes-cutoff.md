# A meter obeyed its gateway's wait until after the cutoff

**Fixed.** A gateway without its uplink asked for 30 s, was restarted, and was well 20 s before the cutoff. All 20 meters that had no other route were told `late`.

**Found by** an independent test of the meters.

**Cause.** The meter capped only its own share of a wait, and not the server's. An operator's `busy` on the direct route had the same flaw.

**Fix.** Before the cutoff, a gateway's wait and that of an operator which lacks the report are cut to half of the time left. [A deferral](bug-deferral-is-not-authenticated.md) is not.

**Test.** `however_long_it_had_said_to_wait`.

**Rerun.** All 20 readings were saved.

**Cost.** In a stall, a meter polls its gateway up to three more times before the cutoff.
