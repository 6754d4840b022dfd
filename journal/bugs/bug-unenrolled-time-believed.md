# unenrolled-time-believed: a key was believed for time in which it was not enrolled

**Fixed.** A meter that was enrolled for one interval could state a whole period, and its invoice was exact.

**How it showed.** It was credited 811.20 EUR, where its class allows 1.31.

**Cause.** Only the intervals of other keys were taken off.

**Fix.** A key is believed only for its own intervals. An invoice that is cut down is marked.

**Test.** `a_key_is_not_believed_for_time_in_which_its_meter_was_not_enrolled`. It is the first reproduction, and fails without the fix.

**Cost.** An honest meter that measured before it was enrolled, or after, gets a marked share, which its home's check [cannot judge](bug-cut-down-invoice-called-wrong.md).

**Attack.** Its tests were run again under load. The code was only read, and no other road was found.
