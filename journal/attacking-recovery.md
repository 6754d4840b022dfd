# Attacking the recovery

**A record** of an attack on [the shelf](bugs/bug-restored-signers-forget-totals.md), [the skipping of history](skipping-history.md), [countersigning](countersigning.md) and [`gridsum restore`](backups.md), by someone who wrote none of them.
The goal was two totals for an interval, a wrong one, a lost saved reading, or no totals. It was short, and mostly reading.

## What broke

[One liar kept a wiped node from ever catching up](bugs/bug-outline-without-signatures.md), if the history had a new epoch. It is fixed. No test had skipped across an announcement or a handover.

## What was run, and held

| run | result |
|---|---|
| Real processes, twice: seven operators of three workers, 200 meters, one liar (`bad-sums`, `equivocate`), a worker killed at 0.5 s, and another operator's 0.1 s before the cutoff | The checker passed both. Totals came 1.5 s after the cutoff. |
| 160 new seeds with dead workers, from 11000000100 | None failed, with 508 countersignatures. These seeds never have two liars. |
| 60 new seeds with anchors, from 8000005000 | None failed. |
| A lead changed by hand to countersign on one signature, and on two | `an_operator_that_lacks_a_worker_signs_what_three_others_have_signed_and_releases_no_sums` failed for each. |

## What was only read, and held

| attack | what stops it |
|---|---|
| Hide a change from a wiped node. | It skips to the third highest of the members' claims with its own head. So an honest member has settled that far with no further change. |
| Get two roots countersigned. | Each needs an honest operator that opened it, and each slice has one decision. The root is in the log first. |
| Move entries between districts with a list's counts. | The counts are under the signed root. |
| Keep a list off the shelves by claiming to have it. | Every peer must claim it. |
| Start from half a restore, or keep a `rejoin` through one. | The key is written last, and the mark makes the next start count as a boot. |

## Doubts, by reading only

None has been reproduced, and none has a test.

- A node that is still fetching skipped totals votes for no change. If one is certified and two others then withhold their votes, only a view that this node leads can decide. That may be the seventh, about 12 s after the cutoff: within the reference deadline, but not within 10 s. Before, such a node had no round at all.
- With countersignatures, only one honest worker need have heard a slice's decision when the totals are signed. If two liars then fall silent, and it loses its disk before a peer hears it or its anchor has the list, too few are left to decide again. That slice has more than two faults, but three honest signers used to hold its list. [This is fixed.](bugs/bug-countersigned-slice-lost.md)
- With several workers and `retention.lists` under 32, a worker that is behind by more than that, and too little to skip, may keep asking peers that hold only summaries. It would stand still until it is 32 intervals behind. The default is 192 at least.
  This was later played on real processes, and did not show. With two workers, `retention.lists = 2` and intervals of 2 s, a worker came back 13 intervals behind, to peers that had restarted and dropped its requests. Twice it had all totals within 1.2 s of hearing its own lead, which keeps them whole. Long intervals, in which the order of heartbeats changes less, were not played.

[The changed tests](replaced-tests.md#the-shelf-skipping-and-many-districts) have their own record.
