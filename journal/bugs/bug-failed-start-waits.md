# A page that could not start waited for a person

**Fixed.** After one failed fetch at its start, an unattended control room showed no totals for good.

**Found by** an independent test of the pages in Chromium.

**Cause.** Trust was established once.

**Fix.** It is tried every five seconds.

**Test.** `test_a_page_that_could_not_start_tries_again_by_itself`, which fails without the fix.

**Cost.** None.
