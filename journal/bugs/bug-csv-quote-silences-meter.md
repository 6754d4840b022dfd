# One quotation mark in a CSV silenced a meter for days

**Fixed.** A row with an unclosed quotation mark swallowed all later rows, up to 1 MiB, or ended the program.

**How it showed.** An independent test of the meters damaged one row of a live CSV. The meter gave no reading again, and logged nothing.

**Cause.** The reader for spreadsheets lets a quoted cell span lines.

**Fix.** The meter reads each line by itself, behind its header, with the same reader. An endless line costs only itself too. Counting the marks on a line would not do: `6","0` has two, and is unclosed.

**Test.** `a_damaged_row_costs_only_itself` fails without the fix.

**Rerun.** The first script passes, unchanged.

**Cost.** A row whose remark has several lines is skipped, and the log names it.
