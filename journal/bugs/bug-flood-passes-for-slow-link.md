# flood-passes-for-slow-link: a flood lengthened a meter's timeouts to a minute

**Fixed.** Under a flood that took the short requests for handovers, a meter that a rotation took by surprise missed its cutoff, though its link was fast.

**How it showed.** After a day in which only the last try of each question was answered, within 50 ms, the first reading of a new epoch was not saved in time.

**Cause.** A round trip was measured from the first try. It so came to two timeouts, and the timeout is twice the round trip.

**Fix.** It is measured from the try that is answered, which the message ID tells.

**Test.** `a_flood_that_takes_the_short_requests_does_not_pass_for_a_slow_link` is the reproduction, and fails without the fix.

**Cost.** None.

**Attack.** Read, and not run. An answer by HTTP carries the ID of the latest try, so a slow one counts as quicker than it was. Silence still doubles the timeout there.
