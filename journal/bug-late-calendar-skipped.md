# late-calendar-skipped: meters were called past a calendar that was still to come

**Fixed.** If a period's calendar was published after the next one's, meters never stated that period.

**How it showed.** A meter that had answered for the first week was called for the third.

**Cause.** The office did not look for a hole between calendars, and a meter never goes back.

**Fix.** Such a call is put off for the length of a period. A hole of under a week can hold no calendar, and delays nothing. [A calendar that comes later still](bug-very-late-calendar-skipped.md) is skipped.

**Test.** `no_meter_is_called_past_a_period_whose_calendar_may_still_come`. It is the first reproduction, and fails without the fix.

**Cost.** A hole that is meant delays the next bill by a period.

**Attack.** Its tests were run again under load. The code was only read, and no other road was found.
