# very-late-calendar-skipped: a calendar that came a whole period too late was never stated

**Fixed.** If a calendar was published over a period after the call for the one that follows it, meters had passed it, and its invoices were estimates.

**How it showed.** It is what was left of [late-calendar-skipped](bug-late-calendar-skipped.md).

**Cause.** The office could not tell a calendar that is late from days that were left out on purpose, and guessed by the time. It also looked only for a hole just before the period that was due, and so missed one behind a period that the meter could not state.

**Fix.** The office calls no meter past any hole of a week or more, until its calendar comes or the utility runs `gridsum office give-up`. `status` names the days, and `GridsumCalendarMissing` fires for them.
A mark in the next calendar was rejected. A calendar cannot be withdrawn, so one that expected a predecessor which then could not be signed would stop all bills for good.

**Test.** `a_meter_waits_for_a_calendar_however_late_it_comes` is the first reproduction, and failed without the fix. It now goes on until the late calendar is called for. `meters_pass_only_days_that_the_utility_has_given_up` runs on both databases.

**Cost.** Days that are left out on purpose hold up later bills until one command is run. After some 68 days of that, a meter's oldest energy is stated as spread. No format changes.

**Attack.** Only read, with its tests run: several holes, a hole that is filled in part, a meter from before a hole, and a restore. Mirrors serve calendars in the order that the tests' stand-in now has, and the office asks for all of them each time. Nothing was found.
