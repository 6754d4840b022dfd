# newcomers-refuse-old-calendar: newcomers do not sign an earlier standing file's calendar

**Open.** If three operators are replaced after a change of bands, the old calendars lose their quorum, and a meter that still has to answer for one states nothing. `propose` says so. A newcomer then approves the old file for one run of it.

**How it showed.** It is what is left of [old-calendar-not-signed-again](bug-old-calendar-not-signed-again.md).

**Cause.** A node signs what its own file makes, or what it holds as published. A newcomer holds none of the old calendars.

**Tried.** Not yet. Believing the signatures of an earlier committee would give retired keys a say.

**Test.** `a_newcomer_joins_four_members_in_signing_a_calendar_of_an_earlier_standing_file` is expected to fail.

**Cost.** None.
