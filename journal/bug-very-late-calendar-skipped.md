# very-late-calendar-skipped: a calendar that comes a whole period too late is never stated

**Open.** If a calendar is published over a period after the call for the one that follows it, meters have passed it, and its invoices are estimates. Publish the last calendar of a standing file before the next file is approved.

**How it showed.** It is what is left of [late-calendar-skipped](bug-late-calendar-skipped.md).

**Cause.** The office cannot tell a calendar that is late from days that were left out on purpose.

**Tried.** It waits for one period. To wait for ever would let days that are left out on purpose stop all bills. The calendar after a hole would have to say that the hole is meant.

**Test.** `a_meter_waits_for_a_calendar_however_late_it_comes` is expected to fail.

**Cost.** None.
