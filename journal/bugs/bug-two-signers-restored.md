# two-signers-restored: two restored key folders vouched for each other's calendars

**Fixed.** If two honest operators' key folders went back in time, two liars and the utility could get a second calendar published for a period.

**How it showed.** In an attack on [restored-signer](bug-restored-signer.md). Nodes 0, 1 and 2 publish a calendar with the liars. Nodes 0 and 1 are restored, and sign another with nodes 3 and 4, who never heard of the first.

**Cause.** A node that had booted took five peers' word. The only honest one of them that had known of the first calendar had forgotten it too.

**Fix.** It needs the word of all six. Two honest peers have noted whatever it approved, so one of them still knows. [Three restores](bug-signers-restored-together.md) are left.

[Votes](bug-restored-together.md) also take five peers that have not booted. That was not copied. A boot casts doubt on votes for an interval or two, but on notes for as long as a period may be proposed, so after some reboots no five such peers are left.
Nor can a peer's doubt end once its own peers have answered: the note that it forgot may have reached only liars by then, and be used later.

**Test.** `two_nodes_whose_key_folders_have_gone_back_do_not_vouch_for_each_other` was the expected failure. `a_blackout_needs_nobody_for_calendars_once_all_seven_are_back` and `one_reboot_beside_one_absent_operator_holds_up_no_calendar` guard the other side.

**Cost.** **[Calendars wait](bug-reboot-holds-calendars.md) if two machines reboot while a single operator is absent or silent,** until it answers or a person acts. It took two such operators before.
An operator that has noted a rival counts as silent for that period. Only a utility that proposes without five consents can bring that about. No format has changed.

**Attack.** The counting was read, with liars' answers, restarts and newcomers, and no way to a second calendar after two restores was found.
But nothing told an operator that its node was waiting, though only that operator can end the wait. The node now logs whom it waits for, and `GridsumCalendarWaits` fires.
`a_node_names_the_operators_that_a_calendar_waits_for` shows that, and that the word of one operator is enough for two nodes.
With real nodes, two of which had rebooted beside one absent operator, both named it, and one file `not-restored` got the calendar published.

Someone else then played 400 random runs with two rival calendars, two liars, two restores, reboots, restarts and lost answers, on the nodes' calendars without processes. No run got both approved. With three restores, 202 did.
In 200 more, with one calendar and no help from the last two operators, 198 were stuck. Each was published once just the nodes that named a peer had their operator's word, and none named a peer afterwards.
Across a rotation [the alert did not end](bug-alert-outlasts-calendar.md), which is fixed. The alert's rule itself was not run again.
