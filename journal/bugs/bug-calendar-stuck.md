# calendar-stuck: a corrected calendar could never be published

**Fixed.** If a calendar was proposed while only some operators had approved a corrected standing file, neither it nor the corrected one could get five signatures.

**How it showed.** Three operators signed the old calendar. All seven then approved the new file, and `propose` still exited with 1.

**Cause.** A node signed at first sight, and then refused every rival for good.

**Fix.** `propose` first asks each node whether it would sign, and hands the calendar in only if five would. That ends the accident, and not [the attack](bug-liars-strand-calendar.md).

**Test.** `a_calendar_that_too_few_would_sign_does_not_block_the_corrected_one`. The first reproduction, with seven nodes, shows the bug without the fix and not with it.

**Cost.** One more round of requests for each calendar: `POST /v1/calendars?dry_run=true`. If a fifth operator approves late, the calendar waits for the next `propose`.

**Attack.** Its tests were run again under load. The code was only read, and no other road was found.

**Attack by running.** The first reproduction was run on seven real nodes with 1, 2 and 4 operators slow to approve beside two that crashed, and with 4 and no crash. The corrected calendar was published each time. No liar was played.
