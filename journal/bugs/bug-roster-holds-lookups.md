# roster-holds-lookups: two requests with homes_only held up every reader

**Fixed.** While a mirror read the roster for a first request with `homes_only`, a second such request kept all other readers waiting.

**How it showed.** With the roster's reading held up and such requests waiting, `/v1/totals` got no answer but 503.

**Cause.** The roster was read on one of the two threads for look-ups, and the other waited for its lock.

**Fix.** Those requests have a thread of their own. A damaged roster is still read again for each, but only that thread is kept busy.

**Test.** `those_who_wait_for_the_roster_hold_up_no_other_reader` is the reproduction, and fails without the fix.

**Cost.** One more thread, of low priority.

**Attack.** Only read: every use of the roster is on its own thread, and an event's classes are taken after its interval is known.
