# day-as-instant: a move that was given as an instant got the day as written

**Fixed.** A database that exports Zurich's midnight as `2025-10-22 22:00:00+00` had the move recorded a day early, with no warning. So had a contract.

**How it showed.** In a trial with files as other systems export them.

**Cause.** The parser of dates takes a whole time, and drops all but its date. It refuses only `Z`.

**Fix.** One reader takes every day that the office is given. An instant counts if it is a midnight of the calendar's zone, or lies on the local day that it names. A time with no zone counts if it is midnight, or if UTC and local time give one day.
Any other is refused. Converting every instant would be wrong too: a date that was cast to midnight in UTC is the day before in New York.

**Test.** `a_day_that_is_given_as_an_instant_is_the_local_day_or_is_refused`.

**Cost.** A local time late in the evening needs its zone, or must be cut to its date.
