# skipped-reading: a meter passed over a reading that could still count

**Fixed.** Where the cutoff is longer than an interval, a meter that had been held up for one interval sent its newest reading first, and the one before came `late`, though there had been time for it.

**How it showed.** By reading, after the example of seven operators had been played with every sync of its meters and nodes held for 8 s. The disks came back about 2 s before one interval's cutoff, and 26 of its 54 readings were still told `late`. No usual timetable is affected, since its cutoff comes long before the next close.

**Cause.** A meter sends one report at a time, and the newest went first. An older one waited until no newer one was without a receipt, and with slow acks that moment never came.

**Fix.** Of the readings that are due, the one whose cutoff comes next goes first, and its datagrams leave before the next report takes its place. Those past their cutoffs still go newest first.
A report that had been replaced was still sent again only when no newer one was on its way, so on such a timetable a lost datagram could cost a reading. That was mended later, as [replaced-report-not-repeated](bug-replaced-report-not-repeated.md).

**Test.** `a_meter_that_was_held_up_sends_every_reading_that_can_still_count`. It fails without the fix.
This was only a part of that trial's loss. Played again on four cores, the worst interval with time left counted 51 of 52. Beside a second copy it counted 25 of 54, where the old programs counted 5.
All seven nodes had admitted the same readings. The rest most likely left too late, since 55 meters were making their overdue proofs on those cores, but their sends were not timed.

**Cost.** None on a usual timetable. On the others, a meter may make a report once more while its receipt is slow.

**Attack.** With each send timed, the loss that remained was the meter's own: see [meter-drops-datagram](bug-meter-drops-datagram.md). The fix also did new harm to slow meters: see [doomed-reports](bug-doomed-reports.md). A sibling was [second-route-never-starts](bug-second-route-never-starts.md).
Only read: a report that is made again has the same bytes, so nothing is signed twice. But one may be made several times, since each receipt of a newer one has all that are older and in time sent again.
