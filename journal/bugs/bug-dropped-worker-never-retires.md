# dropped-worker-never-retires: a dropped worker that had fallen behind kept its secrets

**Fixed.** If a handover dropped a worker that was over ten seconds behind its lead, that worker never said `retired`, and never erased its pads, though it ran all the time.

**How it showed.** `workers_are_added_and_dropped_with_no_reading_lost_or_counted_twice` failed on an overloaded machine with slow syncs. All four dropped workers lacked the last two totals of their epoch for good.

**Cause.** Such a worker gets totals only from its lead, which serves them at low priority. The lead cut the link as soon as its own last round of that epoch had gone.

**Fix.** Inside an operator, links outlast an epoch by one.

**Test.** `a_lead_still_serves_the_worker_that_was_dropped_when_their_epoch_has_ended`. It fails without the fix. In the runs since, no dropped worker has failed to retire.

**Cost.** A lead goes on dialling a dropped worker's address until the next epoch has ended.

**Attack.** Only read. The link admits no key but those of the operator's own workers. By reading, a dropped worker that is away or behind until the next epoch has ended too still keeps its pads, and its operator must erase them. That was not run.
