# planned-enrolled-at-once: `roster change` took a planned line, and passed over its date

**Fixed.** Given next week's swap, it would have replaced the home's key at once, so the home's readings would not have counted until the visit.

**Cause.** The status `planned` was added to a reader that all commands share, and this one refused only `removed`.

**Fix.** It refuses a planned line, and names `roster sync`.

**Test.** `a_planned_line_is_not_enrolled_at_once_by_a_command_that_knows_no_dates`.
