# losses-without-statements: a period without statements had a loss of 100%

**Fixed.** `gridsum office losses` called all energy lost in a period for which no meter had stated, and exited with 0.

**How it showed.** With no statements, every estimate is 0.

**Cause.** The loss was worked out whatever it rested on.

**Fix.** A district gets no figure while most of its meters have not stated, and the exit code is then 1. The table shows how much is estimated.

**Test.** `a_period_without_statements_has_no_figure_for_its_losses`. It is the first reproduction, and fails without the fix.

**Cost.** None.

**Attack.** Its tests were run again under load. The code was only read, and no other road was found.
