# fleet-slow-verdicts: the lab's fleet waited where a meter would not

**Fixed.** The lab showed receipts up to 103 s after the totals, and most of that wait was its own. Real meters did not have it.

**How it showed.** The check's case `stall-receipts` broke its rule M3. One simulated meter asked every 20 s or more, though each verdict came in 30 ms.

**Cause.** Once a round is retired, a relay gives only its own verdict. The fleet put that by unverified, so its exchange took the relay for silent.

**Fix.** The fleet verifies a relay's answer at once.

**Test.** `the_fleet_goes_on_from_a_relays_own_verdict_as_fast_as_a_real_meter` took 6 s for three verdicts without the fix. In `stall-receipts` the last answer now comes 35 to 39 s after the totals, where it took 69 s. The check called those runs spoilt, since the machine had no time to spare.

**Cost.** None. The figure of 103 s for two million meters has not been measured again.

**Attack.** Read only.
