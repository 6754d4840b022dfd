# liars-strand-calendar: two liars can still strand a calendar

**Open.** If three operators are slow to approve a corrected standing file, two liars can have them sign the old calendar, and then no calendar for that period gets five signatures. The billing guide says how the signers withdraw.

**How it showed.** It is what is left of [calendar-stuck](bug-calendar-stuck.md).

**Cause.** Liars can say that they would sign and then not, or pass the proposal on to nodes that sign it. A signature rules out every rival for good.

**Tried.** Asking first, which ends the accident. A cure would have an interval's decision adopt the calendar, as it does a change of the roster.

**Test.** `a_corrected_calendar_is_published_though_three_have_signed_the_old_one` is expected to fail.

**Cost.** None.
