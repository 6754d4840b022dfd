# drip: a decided branch was fetched one batch at a time

**Fixed.** Two liars could stop an interval with 3,000 meters: there were no totals 240 s after the close.

**How it showed.** The lab's strategy `drip`, with real processes. Four honest operators had signed, and the fifth stayed in `Counting`.

**Cause.** An order for a missing branch was sized by its head's entries less those of the followed head. The liars had everyone follow one stout batch, and had a seal decided that reached 4,960 tiny ones beside it.
The difference was zero, which means one batch, and each liar's turn then cost a quarter of a second.

**Fix.** The estimate is not believed after six requests. That alone would leave ten round trips, or 40 s for an operator two seconds away, since a run has 512 batches at most.
So a reply may now take several runs, and a branch that is slow to come is [raced](bug-graft.md) with orders that use no estimate.

**Test.** `a_decided_branch_of_tiny_batches_is_fetched_in_runs_however_many_entries_the_followed_one_has` took 250 s without the fix, and also plays a victim that is two seconds away.
`liars_that_drip_a_branch_of_tiny_batches_cost_seconds` plays the strategy. The first reproduction now has totals 60.5 s after the close.

**Cost.** Between peers, one `Backfill` may be answered by up to 40 `Run`s, of which only the last has the request's number. No encoding changes.

**Attack.** `drip` was played for every pair of liars on slow disks, and for seven pairs beside one or two operators two seconds away, and kept the deadline. But a fork still took three round trips, and liars could ask that price several times: see [shuttle](bug-shuttle.md).
