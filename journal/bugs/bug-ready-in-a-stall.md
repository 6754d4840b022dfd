# ready-in-a-stall: a node said `ready` while an interval waited for it

**Fixed.** In most of the stalls that independent tests of d9c22dcf found, `/readyz` said `ready`, also at the node that held the interval up.

**Cause.** Readiness went through a list of known causes, and never looked at whether the totals had come. It also excused every state in an interval that five had abstained in. `GridsumTotalLate` paged everyone alike, and goes by the oldest interval, so once that was stuck and silenced it hid all later stalls.

**Fix.** One rule follows the list: **a worker is not ready while an interval of its own is past its deadline, and it lacks the totals.** It says how far its round has got. `gridsum_held_up_intervals` counts those intervals, and `GridsumHoldingUp` pages at once.
An interval that five have abstained in may stay for good, and nodes must still be upgraded in turn. So it does not count at a worker whose round is open, that does not sit out, and that waits there only for its peers.

| option | why not |
|---|---|
| Add the new causes to the list. | The next stall will have another. |
| Excuse a worker that waits for its peers in any interval. | A worker that cannot send, or cannot fetch, seems to itself to wait for them too. |
| Go by what peers say that they wait for. | It takes a new message. `gridsum status` already asks them, and names the operator. |

**Tests.** `a_worker_is_not_ready_from_the_deadline_of_an_interval_until_it_has_the_totals` and `beside_a_stuck_interval_only_a_worker_that_takes_no_part_in_it_is_not_ready` fail without the fix. The alert has its case in `alerts.test.yml`.

**Cost.** In a stall, workers that are not at fault are unready too, until the totals come or five abstain. So are their mirrors, which go on serving.

**Attack.** An independent test found that one stuck slice left the other slices' workers unready for good, at every operator: the phases after the count had been left out of those that wait for others. `a_worker_whose_own_slice_is_decided_and_counted_does_not_hold_up_a_stuck_one` has them.
