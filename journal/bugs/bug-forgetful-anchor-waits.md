# A node waits if its anchor has restarted too

**Open.** Beside two absent operators, totals wait for them or for a person if a node reboots, or is down for 5 s, while its anchor restarts too. Do not restart both in one interval. The same holds for a node's first start, if the machine of [the anchor that its ceremony met](../first-anchor.md) has rebooted since or its clock has stepped, or if the anchor has restarted and the start is late.

A node that has moved, and that only four peers have heard, waits for good in those cases, and if its anchor loses its disk.

**Found by** [an independent reading of the limits](../limits-judged-again.md). It is what [reboot-waits](bug-reboot-waits.md) left. By its log, seed 8,079,000,086 meets it too, beside a liar. The wait is right, and still breaks P6.

**Cause.** It looks like a site that was restored, and to go on could give two totals.

Of 1,530 new seeds of the simulator one failed, and was this bug: 8091800036.

**Beside liars too.** The simulator's seed 8079000086 showed it with nobody absent. A node sealed, and was down for 9 s after its anchor had lost its disk. All peers then confirmed its disk, but [none witnesses votes](bug-unwitnessed-words.md), so it cast none.
A liar kept the others from a quorum, and that interval had no totals. Later ones had. `so_does_one_beside_operators_that_answer_it_and_keep_their_votes_back` is expected to fail, and has its totals if the anchor stays up or the node is back in 4 s.

**Power cuts at up to four sites.** Two to four that lose power with their anchors wait beside one faulty operator too. So do three in the vote beside a restored node, and one or two beside two such nodes. [Five or more go on](bug-blackout-beside-liar.md).

**A remedy without risk.** Once no site is found to have been restored, [reboot the nodes that stayed up](../five-cold-operators.md#what-is-left), and not their anchors. That needs an anchor that has kept its disk, and a machine that has not moved.

**With a lost disk.** Such an anchor cannot [give a log back](../anchor-tails.md) either. If the node had voted for a change it cannot abstain, so all totals wait from a notice on. `nor_does_it_hold_up_later_ones_if_the_anchor_loses_its_disk_too` is expected to fail.

**Why no rule ends it.** Let 2 and 3 be away, and let operator 1 serve an interval with 4, 5, 6 and 7. Let its node and its anchor then be restored to before that, and let it hear only 2, 3, 6 and 7, of whom 6 and 7 lie.
All that it can read or hear is the same as if both machines had merely rebooted, with 4 and 5 dead. So a rule that serves after the reboots gives a second total after the restores. For a process that was only down, [the spare's proof](bug-move-waits.md) does the same.

**Mended in part.** A first start on time no longer waits if only the anchor's process has restarted. [The first anchor](../first-anchor.md#after-a-restart) had caused that, and says why a reboot must still wait.

**A fix to try.** A memory that does not go back with the two: a counter in hardware, or a second anchor. Neither was built.

**Test.** `beside_absent_operators_a_restart_gives_totals_though_its_anchor_has_forgotten` and `beside_absent_operators_a_first_start_gives_totals_though_its_anchor_has_rebooted`, which are expected to fail.
