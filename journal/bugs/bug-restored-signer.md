# restored-signer: a restored key folder forgets the calendars that it signed

**Fixed.** An operator whose key folder had gone back in time could sign a second calendar for a period, so that two liars and the utility could get both published.

**How it showed.** By reading, and then in a test that removes the record of signed calendars and changes the standing file.

**Cause.** That record is in the key folder, and nothing witnesses it.

**Fix.** A node first signs a *note* of a calendar, which is on its disk and is no approval. It approves only once four peers have noted it too.
At each start it asks its peers where their last calendar ends, and it approves only what five peers have noted, or had nothing as late as. Those four and those five share an honest peer.
A liar's answer can do no more than its silence. A running node also remembers its own notes. Because of [two restores at once](bug-two-signers-restored.md), it now needs all six.

**Test.** `a_node_whose_key_folder_has_gone_back_signs_no_second_calendar_for_an_interval` now plays the whole attack, since a node alone approves nothing. It and `a_node_approves_nothing_that_fewer_than_four_peers_have_noted` failed without the fix.

**Cost.** A node that [reboots](bug-reboot-holds-calendars.md) while two operators are absent or silent signs no new calendar until they answer, or [its operator says that it was not restored](../../docs/billing.md#a-restored-key-folder).
No rule can avoid that after a boot: the two may be honest and know of a rival, while two of the four that answer lie.
`a_node_that_starts_beside_two_absent_operators_waits_for_them_or_for_its_operators_word` shows it. Each calendar takes one more round between peers, whose messages about calendars have a new format.

**Attack.** Two absent or silent operators [stopped all calendars](bug-silent-peers-stop-calendars.md), from a first start on. The counting of witnesses was read, with liars' answers, rotations and newcomers, and no way to a second calendar was found. A rotation keeps the key that answers.
