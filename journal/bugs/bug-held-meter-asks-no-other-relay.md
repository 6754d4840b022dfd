# A lying relay that shows who holds a report keeps its meter until the cutoff

**Open.** On a thin link, a lying relay that forwards a report and withholds its note can keep the meter from asking an honest operator until after the cutoff. The reading is counted, and its receipt comes in the time promised.

**Found by** the promise check's `mesh-liars`, where 428 of 2,662 meters broke M2. B1, B8, B9 and M3 were kept.

**Cause.** It came with the fix of [partition-fills-mesh](bug-partition-fills-mesh.md). A relay whose note is overdue passes on its peers' word that they hold the report, and a meter that has verified those tags [gives way](../waiting-meters.md#the-rule).
The simulator's traces and the test below show that. The 428 were not traced one by one, so some may have another cause.

**Why it stays.** To the meter this looks like a stall, in which two more probes from each meter overfill the link and lose readings. The check could count such tags as getting through, but only if it verified them, which it does not yet do.

**Test.** `a_relay_that_shows_holders_and_withholds_the_note_is_passed_over_by_half_of_the_time` is expected to fail.
