# unnamed-disowned-refuse-district: silent disowned meters are discounted where workers cannot name them

**Fixed.** A safe district could be refused for good if three operators' workers heard nothing from their leads. Such a worker takes any listed meter to be disowned. If three of a slice's five sealers did, or one beside two liars, silent disowned meters were discounted.

**Fix.** The lead's own lane now names the other slices' disowned meters, in [an annex](../annexes.md), and each worker tells its lead which meters were silent. So the ruling needs no word from a lead to its workers. [An annex can be full](bug-full-annex-refuses-district.md). What follows is the earlier work.

**How it showed.** It is what is left of [silent-disowned-refuse-district](bug-silent-disowned-refuse-district.md). At first it held for every slice but the lead's.

**Cause.** Such a lane does not say which meters are disowned, so any listed one may be.

**Tried.** Each worker read a register of its own, and [an old copy let a home be read](bug-old-register-on-a-worker.md). Then [the lead was made to tell its workers](bug-untold-workers-refuse-district.md). That left five cases, which are now mended:

| case | now |
|---|---|
| A report came before the lead's word, as after a late start. | A lane may name the meters at any time before its seal, in a new kind of batch. |
| The lead restarted before it got through. | It keeps what it tells in the round's log, after its declaration. So a later run tells the same, whatever the register then says. |
| The lead disowned nothing. | It says so, once its lane has begun and it has seen another lead declare something. |
| A worker had over 200,000 disowned meters. | The list goes in pieces. The worker names nothing until it has every piece of one list. |
| A slice had over 2,097,152 meters. | The bitmap goes in several batches. Every meter of a missing one may be disowned. |

That left a lead that is down or cut off from the round's opening until its worker seals, or that has lost its log, or the part of it that follows its declaration. A lead that disowns nothing may also be too late if its own slice has no report at all, since its lane then begins only at the cutoff.
And a worker of over 524,288 meters whose log is torn between two batches of names never writes the rest.
It fails on the safe side. To wait for the lead would let its failure stop its other workers too. To take silence for "none" would let meters in a depot be cover again.

**Test.** `silent_meters_cost_no_total_where_three_workers_never_hear_from_their_leads` failed without the annex. Each of these fails with its mend taken out:

- `workers_that_are_told_only_after_their_first_reports_still_name_the_meters` and `a_worker_that_is_told_between_its_end_and_its_seal_still_names_the_meters`
- `a_lead_that_restarts_tells_what_its_lane_began_with`
- `a_lead_that_disowns_nothing_says_so_once_another_lane_declares_something`
- `too_many_meters_for_one_message_are_told_in_several`
- `a_lead_names_the_meters_of_a_slice_that_is_too_large_for_one_bitmap`

Five whole rounds were also run once with 2,097,262 meters, of which 40 were disowned. With 13 of those listed, 50 homes had their total and 49 did not. That takes 6 GB, so it is not among the tests.
Others have liars that name meters twice, a missing piece, pieces of two lists, and a worker that restarts and is told again.

**Cost.** Lanes have a new kind of batch, the round's log a new record, and the lead's message a new form. So nodes of earlier builds cannot share a committee in which meters are disowned. The model is unchanged: to it the batch is an empty one.
A lane has room for one more entry for each 64 meters. Names count an entry for each 8 bytes, and a lane that repeats any is followed no further, so a liar can make others fetch no more with them than with reports.
A lead writes 8 bytes to each round's log for each disowned meter of another slice. It repeats a list of over 40,960 every 5 s, which is 320 KB a second for 200,000, and it goes on until the totals are out.
One liar that declares something makes all further workers write a bit for each meter, though no register disowns any.

**Attack.** No home was read, no ruling differed, and no honest operator was accused.

- `no_fork_or_overlap_of_liars_names_splits_the_ruling_or_changes_it` has 40 runs in which two liars' pieces overlap or leave gaps, and up to three honest operators follow a rival branch. A restart after the totals gives the same ones, and all evidence verifies and names a liar.
- `no_torn_log_makes_cover_of_a_disowned_meter_or_forks_a_lane` cuts a lead's or a worker's log after each of its first records, beside two liars, with a list of two pieces and an older register. It fails if part of a list is named, or if a lead that has lost its list says "none".
- A lead whose log ended with its declaration told nothing, and beside two liars a safe district was refused. That is what is left, and is now said above. To write the list first would let a later run tell one that its lane did not begin with.
- Real processes kept every promise in `depots-two-late`, `depots-all-restart`, `depots-liars`, `depots-restored`, `depots-all-late` and `real-workers-depot`. `depots-all-late` broke B7 on the earlier program, and now keeps it with two seeds.

Only read: the bounds on what liars can make others fetch and store, and names that take several full batches. Python reads no lanes and no evidence, and the model has no disowned meters, so neither needs a change.
The fuzz targets compile, but their liars neither declare nor name meters, and nor do the simulator's.

For a time it was closed as a limit, which [an independent reading did not uphold](../limits-judged-again.md#not-upheld).
