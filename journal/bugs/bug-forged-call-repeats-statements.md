# forged-call-repeats-statements: a forged call made a meter send its statements again

**Fixed.** Whoever could answer a meter's enquiry could make it send old statements again in each session, and write its flash twice for each.

**How it showed.** A meter that held six statements was given a call under a stranger's key. It sent the oldest, and found the forgery only after it had fetched the calendar. They were the same sealed bytes, so no figure showed.

**Cause.** It came with the fix of [recall-misses-statements](bug-recall-misses-statements.md). Statements that must make room were sent as soon as a call could be opened, and anyone can seal one.

**Fix.** They are sent only for a call that is verified: at once if the office of the meter's newest statement signed it, and otherwise after its calendar has been verified.

**Test.** `a_forged_call_makes_a_meter_send_and_write_nothing` fails without the fix.

**Cost.** When the office's key changes, a full meter fetches one calendar twice.

**Attack.** Only read, with its test run: a forged call for a calendar that is held, for a past one, and for one with a new key. Each is refused before anything is sent or written.
