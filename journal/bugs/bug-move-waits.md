# A late first start serves nothing beside two absent operators

**Fixed.** A node that first started after its first interval had opened, while two other operators were absent, gave no totals until one of them returned. Now [the anchor that its ceremony has met](../first-anchor.md) stands in for the fifth peer. That entry has the tests and the cost. Without such an anchor the wait remains, by the proof below.

A move no longer waits: an anchor that has run without a break stands in for the fifth peer, 5 s after the start. The wait also remains where the anchor has restarted since the old machine last used it.

**An earlier cure, which was unsafe.** In [this patch](../../experiments/untouched-anchor.patch), an anchor that no machine has used vouches for a blank one, back to its own start. That ends the wait in the simulator.
`two_blank_machines_help_to_no_second_total_whichever_anchors_they_have` then has two blank machines of one operator start in turn, on two sides of a partition, beside two liars:

| the first machine starts | its anchor | plans with two totals, of 3 | with the patch |
|---|---|--:|--:|
| on time, or late | the second's | 0 | 0 |
| on time | another, at the same address | 0 | 3 |
| late | another, at the same address | 0 | 3 |

So it is no help to go by the address that the ceremony noted: a standby site's anchor can have that address and key, and have been up all along.

**As it was.** If a node starts on another machine, after a reboot with a new host name, or for the first time after its first interval has opened, while two other operators are absent or silent, no interval gets totals until one of those returns, or until its operator, who is paged, runs `gridsum rejoin` once. One that has ever done so waits likewise if the members change before five of the new ones have heard it. Move or rename a machine only while at most one other operator is away.

**How it showed.** It is the price of [ran-elsewhere](bug-ran-elsewhere.md)'s fix. In the check's case `move-and-two-dead`, operator 1 moved between intervals, and totals came only when the dead two returned.

**Cause.** Five peers must note the new machine, and there are four.

**Tried.** No rule ends the wait while a restart of the process needs nobody beside two dead operators.

1. Let 2 and 3 be dead, and let 1 move. Suppose that it serves an interval with 4, 5, 6 and 7.
2. Let 4 and 5 be dead instead, and let 1 only restart on its first machine. It must serve that interval with 2, 3, 6 and 7.
3. Now let 6 and 7 lie, and cut 2 and 3 off from 4 and 5. Operator 1 starts on the spare and sees the first run. It returns to its first machine and sees the second. The interval gets two totals.

So either a move or a restart must wait, and restarts are far more common. A new host name cannot be let off: a copy of a machine often keeps `/etc/machine-id`, and a container has none, so the name may be all that differs.
The fix stays, since two totals are worse than a wait.

**Fix.** Four notes and [the anchor](../anchor.md) clear a moved machine, one interval at a time, until five peers have noted it. The anchor must name a life that is in the record, so a spare's own anchor, or a copy, clears nobody.

**Test.** `beside_absent_operators_a_reboot_or_a_move_needs_nobody_unless_the_anchor_has_forgotten`. `beside_two_absent_operators_a_late_first_start_with_an_anchor_gives_totals` has the first start.

**The fix's own fault.** At first the proof above held again once the anchor forgot. If it lost its disk after it had vouched for a spare, and the first machine's process started again, two liars and a partition got two totals. Waiting had survived that.
Now that machine knows that it has given [a permit](../anchor.md#the-permit), and its start counts as a boot. `a_return_from_a_spare_that_the_anchor_vouched_for_is_safe_whatever_becomes_of_the_anchor` plays 20 plans.
Without the permit 6 of them failed: a wipe, a restore and a resumed snapshot of the anchor, in each of the two moves. The plans with a clone passed either way.

**Cost.** The proof now falls on the restart: beside two absent operators, a process that was down for 5 s or more waits if its anchor has restarted or forgotten meanwhile. A test pins that edge.
A machine that is still running, or only paused, while its spare serves is stopped by the anchor's memory alone. No rule stopped it before, once five peers had noted the spare.
