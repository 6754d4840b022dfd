# time-comes-too-late-on-lossy-path: a meter that returns on a lossy path may not get the time before the cutoff

**Open.** It is fixed in part. A meter that has been cut off cannot sign its reading until it has the time. If its path loses a quarter each way, as a crowded operator's link does, about one in 1,000 gets that too late. It was 15.

**Found by** the rig's carrier at 7.5 million on the poor link, which lost one reading of 20,000. It had never been sent.

**Cause.** A meter that has heard nothing for a whole round spares its link, and asks after three eighths of the time that is left. That is eight tries in 36 s, of which four come too late to leave the report any of its own.

**Fixed in part.** In the last 16 s it asks every 1.2 s. On a mesh's timetable it does not, since that broke `meters_keep_within_their_link_all_through_an_outage_and_recover_from_a_handover_that_it_hid`.

**Test.** `meters_that_return_on_a_path_that_loses_a_quarter_get_the_time_before_the_cutoff` is expected to fail, and fails in another way if over three are lost. The last loss was not traced.

**Cost.** During an outage, a meter that was told of no link sends about eight more short requests an interval.
