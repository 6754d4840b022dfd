# A blank spare whose clock was never set passed for the first machine

**Fixed.** A machine with no record and no `anchor.first` that started with its clock in 1970 took itself for one that had started before the first interval. It then served without five peers having noted it. With no anchor, or one of its own, the first machine could return and take part in the same interval again.

**Found by** an independent reading, and then played on real processes. Two operators never heard the spare, whose clock was set after 4 s. It signed an interval with the others. The first machine then returned, and began that interval again with an empty log, beside two liars that had forgotten it. That side stayed at `settling` in three runs, for a reason that was not traced, so no second total was seen. With a right clock the spare signed nothing.

**Cause.** An empty disk contradicts no clock that is behind, so the node believes one at once. A start before the first interval clears a machine for good, and the correction of the clock came too late.

**Fix.** While its clock shows over two minutes to the first interval, such a machine decides nothing until four peers agree with that clock, or three offer the same time. Once the clock is set, it finds that its start was late.

| option | why not, or why |
|---|---|
| Take the clearance back when the clock is set. | It is on disk by then, and a restart may come between. |
| Wait for a time that is offered. | A clock that has held for 15 minutes is offered, as on a machine that has no network yet. |
| Always wait for four peers' clocks. | One clock that is 6 s off would stop a new committee beside two absent operators. |
| **Wait for them, or for the last two minutes.** | Chosen. Nothing can be signed with fewer peers, and the anchor still has time to be written. |

**Tests.** `a_blank_machine_whose_clock_was_never_set_does_not_pass_for_the_first` failed before the fix, and `an_early_start_is_a_first_one_once_peers_agree_or_in_the_last_two_minutes` pins the edge. On real processes the spare now signs nothing.

**Cost.** A first machine that has never heard four peers, and is down from two minutes before the first interval until that opens, counts as a late start. Beside two absent operators, one clock that is over 5 s off holds up calendars until those two minutes.

**What is left.** A wrong clock that shows those two minutes, or that two honest peers share, still makes [an early spare](bug-early-spare.md). The operator's one anchor stops that like any other.
