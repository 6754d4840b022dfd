# forgetful-node: a restored machine helps two liars to a second total

**Fixed.** After a snapshot or a backup of the keys was restored at one honest operator, two liars and a partition got an interval two signed totals, whose difference was one home.

**How it showed.** Operators 1, 2, 5, 6 and 7 published 29,785 Wh. The machines of 5, 6 and 7 were restored, and then heard only 3 and 4. Those five published 28,551 Wh, and both totals verified.
The same came of an empty data folder with a recent backup of the keys, and of an old backup if the node was restarted once more.

**Cause.** The participation record went back in time with the rest. The node then took four peers' word that it had said nothing, and those can be two liars and two that never heard it.
Its suspicion of an old backup was kept only in the process's memory.

**Fix.** [The protocol](../../docs/protocol.md#restarts) has the rules and the argument.

- A node acks only once four peers have some of its lane, and votes only once four have its seal. A peer that follows a seal says so at its next tick.
- The record has a copy in `RUNTIME_DIRECTORY`, with the kernel's name for the boot. If the file is older than the copy, as after a rollback with no reboot, the copy holds.
- With no copy, the node is in doubt in the intervals that had opened at its first start in this boot. It needs five peers there, and never takes its lane from them.
  That start is dated by the machine's uptime, so a wall clock that is corrected later still gives the right intervals. What peers have confirmed is kept in the copy.
- It is not ready while in doubt, and after 5 s says that it sits out, so `GridsumSittingOut` pages. One `gridsum rejoin` covers every open interval, also beyond the horizon, and no later one.
- With its copy, a node on a new data disk no longer sits out intervals that it never took part in.

A witness for each ack and each vote would cover more, at a round trip for each, which the deadline on far links cannot bear. An empty first batch would spare the first ack its wait,
but a node would then sit out every interval that had merely opened when it lost its disk. So three cases were left: [unwitnessed-words](bug-unwitnessed-words.md),
[memory-snapshot](bug-memory-snapshot.md) and [restored-together](bug-restored-together.md). The model's rules are unchanged, since the code only acks and votes later than the model may.

**Test.** `machines_that_reboot_or_are_restored_beside_liars_keep_every_promise` fails with the old behaviour, which is the mutant `a-boot-raises-no-doubt`.
`an_operator_acks_only_once_four_peers_have_some_of_its_lane` and `an_operator_votes_only_once_four_peers_have_its_seal` fail without their rules, and
`beside_an_absent_operator_a_restart_needs_nobody_and_a_reboot_needs_one_rejoin` plays real processes. The first reproduction, with liars on the old programs, gave no second total for the snapshot, the backup or the second restart.

`a_wiped_node_does_not_help_a_liar_to_open_an_interval_twice` made its liar by removing an honest node's record. Such a node is now in doubt and waits, so it was no liar any more, and the later burst had no quorum.
The test now gives it a record and a copy that say that it has never served. Its assertions are unchanged.

**Cost.**

- **After a reboot beside two absent or silent operators, the open intervals wait** for one of those or for `gridsum rejoin`. After `notice_intervals` all totals wait, and readings [wait on the disk](bug-stuck-interval-stops-intake.md).
  Two liars can bring that about by silence. A first start counts as a reboot, and so does every restart with no `RUNTIME_DIRECTORY`. A power cut needs nobody [if all seven come back](bug-restored-together.md).
  No fix avoids this: the node sees the same if the silent two are honest and have decided with it, and two of the four that answer lie.
- An interval's first acks wait for a round trip to the fourth peer, its sync and its next status, which is up to 100 ms away. The vote waits for a round trip, a sync and a tick of 20 ms.
- An operator that has not sealed no longer votes, so beside two faults the vote waits for the slowest honest seal.
- No message has changed. The record has [a new layout](bug-forgetful-log.md).

**Attack.** Run: a seal that no honest peer had heard was still forgotten unnoticed, which is [unheard-seal](bug-unheard-seal.md). The copy overwrote a newer record that came from another machine, which is
[record-from-a-spare](bug-record-from-a-spare.md), and [ran-elsewhere](bug-ran-elsewhere.md) is left of that. Further seeds of restores and of handovers found nothing.
Only read: liars that withhold or overstate their witness cost no more than silent ones; a full or missing folder in memory ends in doubt, which is the safe side; the unit keeps the folder across restarts and not across boots.
Compose loses it when both containers stop, which the runbook now says. Neither was run.
