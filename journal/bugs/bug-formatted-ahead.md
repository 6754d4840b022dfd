# formatted-ahead: a meter that was formatted under a fast clock was silent until that date

**Fixed.** Formatting gives up every interval until the time that the clock shows. If that was years ahead, the meter gave no reading for years, though its clock was put right.

**How it showed.** It was a documented limit of the firmware.

**Cause.** The meter could not tell a clock that was corrected from one that was put back to make it sign twice.

**Fix.** Until it has signed a reading, it takes back the intervals that lie after both its clock and [the operators' word](bug-banked-reports.md). Whoever can put both back could as well have put the clock back for the formatting.

**Test.** `formatting_under_a_clock_that_is_ahead_costs_no_interval_once_it_is_right`, and `a_clock_that_is_put_back_takes_back_nothing_that_formatting_gave_up` for the other side.

**Cost.** One byte in the outbox.

**Attack.** The claim that the clock could as well have been put back for the formatting is wrong, since the attacker can [come later](bug-format-taken-back.md). That was run, and is open. A rollback of either record was only read.
