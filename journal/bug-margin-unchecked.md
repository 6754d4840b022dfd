# margin-unchecked: the command's margin rested on the reader's word

**Fixed.** `gridsum totals --homes-only` gave a narrow margin for a district with an industrial meter.

**How it showed.** It printed 500,000 ± 1,501 Wh for a true 749,500.

**Cause.** Nothing read the roster.

**Fix.** The command reads it when it starts, and refuses if a row has ever had an industrial meter. [The other readers](bug-margin-on-readers-word.md) do not.

**Test.** `the_margin_for_homes_is_not_given_where_the_roster_has_an_industrial_meter`. It is the first reproduction, and fails without the fix.

**Cost.** With `--homes-only`, a download of the roster and its history.
