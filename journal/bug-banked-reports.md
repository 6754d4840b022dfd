# banked-reports: a quiet interval can be signed as a busy one

**Open.** Whoever sets meters' clocks and sees their datagrams can have them sign a quiet interval as a later one, and hand the reports in then. That total is wrong, and hides a home less well. Give meters a source of time that their gateway does not control.

**How it showed.** With seven real nodes, 49 reports were kept until their interval closed. The total was 2,295 Wh where the homes had used 57,665, and less 49 quiet readings it was the fiftieth home's.

**Cause.** A meter signs for whatever interval its clock names. [Withdrawing a reading](bug-clock-ahead.md) does not take back a report that has left.

**Tried.** Only reasoned. A reading that was saved, and the uptime since, bound the true time from above. But the uptime stands still while a machine is suspended or a virtual one is paused. Such a meter would find every later interval
too early, sign nothing, and so never get a newer bound. After a boot there is no bound at all, and an attacker can cause a boot. A cure needs a signed proof of the time that a meter can ask for.

**Test.** `a_meter_signs_nothing_for_next_week` is expected to fail.

**Cost.** None.
