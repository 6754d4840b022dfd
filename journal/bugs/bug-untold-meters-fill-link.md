# Meters that are not told of their thin link can fill it for good

**Fixed.** Meters that were not told of a thin link that they share could fill it with their requests beside two dead operators, and then lost nearly all readings.

**Found by** the model of a collector, in which 2,000 whole devices [lost 27,410 of 28,000 readings](../thin-links.md).

**Cause.** Silence was answered with padding, which cures a flooded server and keeps a link full. Of the 94 kB that a meter offered in an interval, to a link that had 8.4 kB for it, 65 were requests for the time and 26 for handovers.
Meters that knew their link had the same fault, once an outage had hidden a handover from all of them.

**Fix.** [Every meter keeps such requests within the fullest link that its timetable allows,](../presumed-links.md) and presumes that link for its reports once it has met trouble. [Until then it can still lose a reading.](bug-untold-meters-learn-late.md)

**Test.** `nor_does_it_if_the_meters_are_not_told_of_it`, `nor_the_fullest_that_the_usual_timetable_allows_whose_meters_are_not_told` and `meters_keep_within_their_link_all_through_an_outage_and_recover_from_a_handover_that_it_hid`.

**Cost.** [Time, for meters on links of their own.](../presumed-links.md#cost)
