# A removal with its date in another spelling held at once

**Fixed.** Under `effective_date`, a removal for `20270208`, `08-FEB-27` or `08.02.27` was due a month early, with no warning. So was one for later on the same day, unless its time was in ISO form.

**Found by** an independent test of the fixes to gateways and the roster.

**Cause.** [The earlier fix](bug-unlike-date-column.md) knew only three numbers with a year of four digits.

**Fix.** It also knows dates without separators, short years, months' names in English, German and Dutch, and times of day. The latest way to read a cell counts, and a time that cannot be read stands for the day's end. A count of days or seconds is not taken for a date, since ids look the same.

**Test.** `a_date_to_come_in_another_column_stops_a_removal_however_it_is_written`.

**Cost.** More files need an empty column `from`, such as one with a version `4.2.30`, or a past day `28/03/19`, beside a removal or a swap.

**Rerun.** The case that first showed it passes.
