# unchecked-reports-crowded-out: a flood keeps out reports whose tickets cannot be checked yet

**Open.** A node that is still deriving its pads keeps 65,536 reports that it cannot check, and drops the rest. If that happens at five nodes up to the cutoff, on-time readings are told `late`. Start new nodes early enough that they are ready before a close.

**How it showed.** It is what is left of [waiting-reports-dropped](bug-waiting-reports-dropped.md). After 70,000 forgeries, a report whose meter had no pads yet was dropped.
In a stall, 32,768 forgeries do the same to the reports that need a change which the undecided interval adopts.

**Cause.** Without a meter's pads, or the roster that will hold, a forgery cannot be told from a report. Memory must be bounded whatever a stranger sends.

**Tried.** The queues are apart from that of good tickets, and whatever gets into them is now checked, however long that takes. One place for each meter would let a forgery take it. Deriving the pads in the socket's reader would let a stranger make that socket overflow.

**Test.** `no_flood_of_forgeries_keeps_out_a_report_whose_meter_has_no_pads_yet`, an expected failure.

**Cost.** None.
