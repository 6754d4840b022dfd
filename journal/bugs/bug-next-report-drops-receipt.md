# The next report displaces the poll for the last one's receipt

**Open.** On a thin link whose cutoff is so near the next close that the receipts do not fit between them, receipts can come several intervals late. The readings count.

**Found by** an independent test of the clients, with 60 meters that were told of 100 on 100 kbit/s, intervals of 30 s and a cutoff of 22 s. Some had no outcome 224 s after a cutoff, where 91 s are promised. Meters that were told of no link had none late. By arithmetic, five-minute intervals with a cutoff of 240 s are the same.

Through relays, a timetable that `gridsum mesh` now gives is not affected: its meters put off their receipts only where those fit.

**Cause.** `SharedLink::receipt_time` spreads the polls with no regard to the next close. `Device::replace_transmission` then drops that exchange for the new report, and an old reading is taken up again only while none is in flight. Each new report stays in flight until its own poll.

**Not fixed.** Two cures were weighed, and neither was built. To squeeze the polls in before the next close would overfill the link. To keep the old exchange beside the new one puts its polls among the next interval's first copies, for which the plan has no room, so it could turn late receipts into lost readings.

**A fix to try.** Let a report that has its note give way to an old reading, and count those polls in the plan's window.

**Test.** `receipts_come_in_time_though_the_cutoff_is_near_the_next_close` is expected to fail.
