# enquiry-shows-unmetered-time: a stranger can tell that a statement has unmetered time

**Open.** If the office lacks a meter's statement for one period, anyone who knows the meter's number can tell by an enquiry whether the next that it holds is blank or has unmetered time. That shows no figure. Keep strangers from the office and the gateways, where the network allows it.

**How it showed.** Of two meters whose first week was missing, one was called for 16 enquiries of 16, and the one with unmetered time for 1.

**Cause.** It came with the fix of [restore-loses-statements](bug-restore-loses-statements.md). The office takes unmetered time as a sign that the meter was fitted then, and seldom calls for the periods before. An enquiry is not signed, and a call can be told from "wait" without opening it.
Since [recall-misses-statements](bug-recall-misses-statements.md) the enquiry also chooses the periods, so this holds for old ones too.

**Tried.** Two small changes were weighed, and neither was built. If such periods were always called for, each meter that was enrolled a period before it was fitted would fetch a calendar in vain every hour, for six periods.
If every period before a held one were seldom called for, some statements would take sixteen times as long to come back after a restore. The cure is an enquiry that only the meter can make, which changes its format.
The fix stays, since the bug that it mended lost statements.

**Test.** `a_stranger_cannot_tell_by_an_enquiry_whether_a_statement_has_unmetered_time` is expected to fail.

**Cost.** None.
