# margin-unchecked: the margin rested on the reader's word

**Fixed.** `gridsum totals --homes-only` and Python gave a narrow margin for a district with an industrial meter.

**How it showed.** It printed 500,000 ± 1,501 Wh for a true 749,500.

**Cause.** Nothing read the roster.

**Fix.** The command reads it when it starts, and refuses if a row has ever had an industrial meter. Python reads it for each call, and leaves out such a row's margin. [The API and the page](bug-margin-on-readers-word.md) followed later.

**Test.** `the_margin_for_homes_is_not_given_where_the_roster_has_an_industrial_meter`. It is the first reproduction, and fails without the fix, as does `test_a_margin_is_given_only_where_the_roster_has_no_industrial_meter`.

**Cost.** With `--homes-only` or `homes_only=True`, a download of the roster and its history, without which the call fails.

**Attack.** A works that was enrolled while the command followed totals still got a margin, which was run: see [margin-on-readers-word](bug-margin-on-readers-word.md).
