# Beyond a stuck interval, a replaced anchor was never filled

**Fixed.** While one interval was stuck, an anchor that came back blank or with an old disk never learned of the later intervals that its node had finished. If the node was later resumed from a snapshot, beside two liars and a partition, one of those got a second total, which lacked a saved reading.

**Found by** an independent check of the promises, on real processes.

**Cause.** Only open rounds filled an anchor, each with its own cell and the floor. The floor stood for all finished intervals until [abstentions](../abstentions.md) let totals go on past one that it cannot pass. The shelf was filled again only if it was seen empty.

**Fix.** Every 10 s a worker looks at each line of its record that has no log, unless the anchor has had no break since that interval opened. A cell that is behind the line, or lacks the last vote, is *barred*: no disk accounts for it, and its version is beyond any that a resumed round could name.
That also covers an interval that is sat out, and the time between two rounds. After any break the shelf gets the recent totals again.

To put a resumed node in doubt was the other proposal. It would not stop one that resumes with its process.

**Test.** `an_anchor_that_lacks_a_finished_interval_beyond_a_stuck_one_is_made_to_refuse_every_copy_of_the_node`. The first case now has one total on real processes, with a blank anchor and with an old disk.

**Cost.** After a break, one read every 10 s for each finished interval from before it, until the floor passes that. A node that goes back within about 20 s of its anchor still counts as having gone back with it.

**A correction.** This fix missed [several cases](bug-refill-skips-short-log.md), whose entry has the present rule.
