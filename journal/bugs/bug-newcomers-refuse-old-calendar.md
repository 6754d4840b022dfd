# newcomers-refuse-old-calendar: newcomers did not sign an earlier standing file's calendar

**Fixed.** If three operators were replaced after a change of bands, the old calendars lost their quorum, and a meter that still had to answer for one stated nothing.

**How it showed.** It was what was left of [old-calendar-not-signed-again](bug-old-calendar-not-signed-again.md).

**Cause.** A node signs what its own file makes, or what it holds as published. A newcomer held none of the old calendars.

**Fix.** During a handover's notice, each node tells its peers of one published calendar a second, the newest first. A newcomer keeps those that the outgoing committee has signed, but only while that is in charge, so retired keys get no say. A newcomer that is away for all of the notice is one of the two faults, and gets the calendar once the others have signed it again.
Signing on the word of three members who stay was rejected: two of the four may be liars.

**Test.** `newcomers_sign_a_calendar_of_an_earlier_standing_file` with real nodes, which fails without the fix, and `newcomers_sign_a_calendar_of_an_earlier_standing_file_unless_its_signers_had_retired_when_it_came`, whose first half shows the refusal. The expected failure was replaced, since it asked a node to sign on four approvals with no handover, which would let four operators publish.

**Cost.** During a notice, up to 4 KiB a second to each peer. No format changes.

**Attack.** Read, and its test with real nodes run. No way was found to have a newcomer keep a calendar without a quorum of the committee in charge. One whose clock is behind trusts the outgoing keys for that much longer, and is then one of the two faults.
