# In a rehearsal, silences were dated by the calendar and measured by the clock

**Fixed.** A meter that had been silent for two of the calendar's days was not listed by `office silent --for 2d`.

**Found by** a trial as a utility would make it.

**How it showed.** Its `days` were 0.0.

**Cause.** `silent_seconds` went by the committee's interval, and `since_utc` by the first calendar's.

**Fix.** Both go by the first calendar, if there is one.

**Test.** `in_a_rehearsal_a_silence_is_measured_in_the_calendars_days`.

**Cost.** None outside rehearsals.
