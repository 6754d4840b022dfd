# old-calendar-not-signed-again: an earlier standing file's calendar was not signed again

**Fixed.** After a change of bands and then a handover, a meter that still had to answer for the old bands stated nothing more.

**How it showed.** `propose` said that every calendar was published, while the old one lacked a quorum.

**Cause.** `propose` went only through the present file's periods, and a node signed only what its present file made.

**Fix.** `propose` also proposes earlier calendars that have lost their quorum, and exits with 1 if one fails. A node signs one that it holds as published. [Newcomers hold none](bug-newcomers-refuse-old-calendar.md).

**Test.** `a_calendar_of_an_earlier_standing_file_is_signed_again_after_a_handover`. It is the first reproduction, and fails without the fix.

**Cost.** None.

**Attack.** Its tests were run again under load. The code was only read, and no other road was found.
