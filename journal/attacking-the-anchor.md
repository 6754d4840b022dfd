# Attacking the anchor

**Current.** The aim was two totals, two calendars or a lost reading beside two liars, and failing that, a node that sits out where one with no anchor would not. [The anchor's](anchor.md) *no* held. Its *yes* did not.

## What broke

| attack | result |
|---|---|
| Restore a node, and resume its anchor with its memory, after a late answer or with a clock that was ahead. | Two totals. [Fixed](bugs/bug-resumed-anchor-vouches.md). |
| Resume the anchor between a wiped node's start and its `rejoin`. | A forked lane. Fixed with the above. |
| `rejoin --accept-risk` for an interval below the anchor's floor. | It succeeded, and changed nothing. [Fixed](bugs/bug-floor-outlasts-rejoin.md). |
| Serve from a spare with its own anchor, and then move again with the first machine's files and the first anchor. | Two totals, where a node with no anchor sits out. [Fixed](bugs/bug-second-anchor-gives-two-totals.md). |

## What was run, and held

- 355 further seeds of the plain, accident and restore kinds, with anchors. None broke a rule. An anchor refused a node in 18, all of which restore a machine, and never after a crash, a reboot or a bad disk.
- The simulator's and the anchor's own tests, and the lab's tests of an absent or damaged anchor and of reboots, after the fixes.

## What was only read

- **Replays.** An old write meets a later version or the floor. An old answer fits only the very same write, and a stale read is followed by a refused write.
- **Clones.** They go on together only while their logs and votes agree.
- **Calendars.** No way to a second one was found. Their voucher already went by both clocks, and by the time before it asked.
- **Months of running.** Cells go with the floor, the store is written anew, and the calendars' cell is bounded.
- **Rotations and further workers** keep their cells, since those are named by the operator's identity and the slice. No handover was attacked.

Three things remain. An anchor that loses under 2 s, or whose hypervisor winds its uptime on, cannot be told from one that ran on. A recovery that begins by itself is not begun again by the same process if its write is refused, [which has since shown and been fixed](bugs/bug-recovery-not-retried.md).
And a node that is killed between writing a vote and syncing it, and then loses power, might find its anchor ahead and sit that interval out.

## The tests that were changed

| test | verdict |
|---|---|
| `memory-snapshot` and `early-spare`, now in the simulator's `anchors.rs` | Stricter: each must hold with anchors, and give two totals without. |
| `move-waits` for a move | As strict, with an anchor. |
| `move-waits` for a late first start, and `stuck-interval-delays-totals` | Now pin a wait. Those halves are limits, and not fixed. |
| The two of `booted-together` on the round's bench | Now pin that peers cannot see it. Three restores are played with anchors in the simulator. No plan aims at a restore to before the first start. |
| The four of calendars | As strict, with anchors. One no longer requires a wait before the sixth answer, which is what the anchor removes. |
| `reboot-waits` in the lab | The same assertion, with an anchor that stays up. |
| The judge's count of clones as keepers of reports | It touches only the new theme. |

Nothing had to be restored.
