# stuck-interval-stops-intake: twelve intervals after an undecided one, every reading is lost

**Fixed.** From `notice_intervals` after an undecided interval, nodes took no reports, and later told all of them `late`.

**How it showed.** In the check's case `wiped-and-two-dead`, 1,445 readings that had reached all five living nodes on time were told `late`. In `long-partition` it was 2,181.

**Cause.** No round opens beyond the horizon, since the undecided interval may adopt a change. With no round, [reports were thrown away](bug-waiting-reports-dropped.md).

**Fix.** They wait on the disk, checked by the newest known roster, and count when their round opens. A gateway that asks about tickets is answered by that roster too. The files outlast a restart. They leave room for the open rounds to finish, and are removed with their interval's totals.
A reading that was dealt under terms which the undecided interval replaces cannot count. [The totals still wait](bug-stuck-interval-delays-totals.md).

**Test.** `reports_beyond_the_horizon_outlast_a_restart_and_count_once_the_stuck_interval_is_decided`, which fails when nothing is kept, `a_meter_has_one_waiting_report_and_a_strangers_flood_takes_no_place_and_no_disk`
and `waiting_reports_leave_the_disks_last_room_to_the_open_rounds`. Run again, `long-partition` keeps every promise, and `wiped-and-two-dead` all but the deadline.

**Cost.** About 740 bytes of disk for each meter and interval of the stall, which is 1.5 GB an interval for two million. Once the disk has no more room, later readings are still lost. Meters get no receipt until the stall ends.

**Attack.** One forged datagram in each interval of a stall kept the set of that interval's meters in memory until the stall ended, which is tens of megabytes an interval for two million.
It is now freed at the cutoff: `one_forgery_does_not_keep_an_intervals_meters_in_memory_through_a_stall`, which failed before. The rule for the disk's room was only read.
One flood still fills the queue for reports that the newest roster refuses, for the rest of the stall. Readings that need a change which the undecided interval adopts [no longer wait in it](bug-unchecked-reports-crowded-out.md).
