# late-calendar-skipped: meters were called past a calendar that was still to come

**Fixed.** If a period's calendar was published after the next one's, meters never stated that period.

**How it showed.** A meter that had answered for the first week was called for the third.

**Cause.** The office did not look for a hole between calendars, and a meter never goes back.

**Fix.** Such a call is put off. A hole of under a week can hold no calendar, and delays nothing. At first it was put off for only a period, so [a calendar that came later still](bug-very-late-calendar-skipped.md) was skipped.

**Test.** `no_meter_is_called_past_a_period_whose_calendar_may_still_come`. It is the first reproduction, and fails without the fix.

**Cost.** A hole that is meant delays the next bill until the utility says so.

**Attack.** Its tests were run again under load. The code was only read, and no other road was found.
