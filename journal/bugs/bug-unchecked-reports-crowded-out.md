# unchecked-reports-crowded-out: a flood kept out reports whose tickets could not be checked yet

**Fixed.** A node that was still deriving its pads kept 65,536 reports that it could not check, and dropped the rest. If that happened at five nodes up to the cutoff, on-time readings were told `late`.

**How it showed.** It was what was left of [waiting-reports-dropped](bug-waiting-reports-dropped.md). After 70,000 forgeries, a report whose meter had no pads yet was dropped.
In a stall, 32,768 forgeries did the same to the reports that need a change which the undecided interval adopts.

**Cause.** Without a meter's pads, or the roster that will hold, a forgery cannot be told from a report. Memory must be bounded whatever a stranger sends.

**Fix.** There are three parts.

- Unchecked reports spill to `store/unchecked/`, and are read back as their pads are derived: `crates/service/node/src/ingress/waiting/spill.rs`. It holds what a gigabit brings in 50 s, which is about how long two million meters' pads take.
  The disk must write as fast as the link brings reports, as it must for a burst of good ones.
- If the queue in memory is full all the same, whoever reads a report derives its meter's pads, up to 500 a second. So a flood that names few meters needs no disk.
- In a stall, a report that the newest roster refuses is checked against the pads of the changes that wait. A change is adopted only once its signers have those, so three honest operators can tell such a report from a forgery, and keep it as a ticketed one.

A share for each address was rejected, since addresses can be forged. So was signing nothing after a drop: that saves no reading, and lets a stranger stop the totals.

**Test.** `no_flood_of_forgeries_keeps_out_a_report_whose_meter_has_no_pads_yet` is the first reproduction, and failed before. `a_flood_that_outgrows_the_memory_waits_on_the_disk_and_outlasts_a_restart`,
`unchecked_reports_take_no_room_that_a_round_needs_and_go_with_their_interval` and `in_a_stall_no_flood_keeps_out_a_report_that_needs_a_change_which_waits` fail without their parts. No flood was played at the size of a real link.

**Cost.** A new folder, which older programs ignore. While a node lacks pads, a stranger can make it write 6.5 GB, from room that no round needs. Its admission then ends only once it has read that back,
which by estimate takes 15 to 30 s, and has the pads of every meter that the flood names. Before, it was 2.6 s and 65,536 meters' pads. Nothing changes for a node that has its pads.

**Attack.** Three things were shown by tests. One meter with an unusable key let a stranger [hold up nodes that had all their pads](bug-unusable-key-moves-deadline.md), and good reports were [dropped as they were read back](bug-reread-reports-dropped.md). Both are mended.
The wait at a node that lacks pads [is open](bug-flood-delays-node-without-pads.md). The rule for the disk's room, restarts, and the seats of changes that wait were only read.
