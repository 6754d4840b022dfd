# view-pauses-after-stall: after a long stall, the settlement view showed an old amount for a minute

**Fixed.** After its office had been paused for 145 s, the view showed 75.42 EUR for 57 s, unmarked, where the command gave 60.92.

**Found by** an independent test of d9c22dcf in Chromium.

**Cause.** The pause between questions is ten times the quickest of three answers, and requests that had been given up counted as slow answers.

**Fix.** One that gets no answer counts as taking no time.

**Test.** `test_requests_that_were_given_up_do_not_lengthen_the_pause_after_an_answer` fails without the fix.

**Cost.** After a stall, a large office is asked three times with short pauses.
