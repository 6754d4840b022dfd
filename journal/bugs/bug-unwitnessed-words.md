# unwitnessed-words: a snapshot from within an interval can hide the last acks or votes

**Fixed.** A machine that booted from a snapshot taken while an interval was open could forget its last acks, its seal or its votes, and so could one whose votes rotted across a reboot. Beside two liars and a partition, that could lose a saved reading or have the interval decided twice.

**How it showed.** It is what [forgetful-node](bug-forgetful-node.md) left. An operator acks a report while no peer hears it, and is restored to just before that. Five peers confirmed its disk, and it sealed and voted as if it knew all.

**Cause.** Peers witness an operator's lane, and neither acks nor votes are in it. A witness for each would add a round trip to each step of a view, which breaks the deadline on far links.

**Fix.** After a boot it assumes the worst that its lane allows, and only follows. [The protocol](../../docs/protocol.md#restarts) has the argument.

| its disk shows | it may have forgotten | so it |
|---|---|---|
| no batch of its own | nothing | takes part as usual |
| some, and no lane has ended | acks | seals only once it holds all that five peers' seals reach |
| some, and a lane has ended | acks, and a seal | does the same, and acks nothing before the list |
| its seal | votes | sends no vote |

Sitting out would be simpler, but three reboots would then need a person. So each peer that says that it has booted too is taken for a liar, which leaves fewer liars among the rest: one seal fewer will do,
and the node's vote may complete a certificate with those of four other peers. If three peers say so, it acts freely. Left is [booted-together](bug-booted-together.md). Passes have [a rule of their own](bug-forgotten-pass.md).

**Test.** `after_a_boot_an_operator_that_may_have_forgotten_an_ack_seals_only_after_five_peers`, `after_a_boot_an_operator_that_may_have_forgotten_a_seal_acks_nothing_before_the_list`,
`after_a_boot_an_operator_that_may_have_forgotten_its_votes_casts_none_until_it_rejoins` and `machines_that_reboot_after_their_seals_send_no_vote_and_still_complete_the_quorum`. Each fails without the fix.
The first replaces the expected failure. That asked the node to take no part at all, which it can do only by sitting out after every reboot, since its disk looks intact. The new one plays the same loss, and asks for what makes it harmless.

**Cost.** A node that has rebooted in an interval does not stand in for an absent one there, and is not ready until it has sealed or the interval is decided. If two others then fail, the interval waits for one of them or for `gridsum rejoin`, and 15 s after the cutoff the node says that it sits out.
Three reboots at once delay the seals or each vote by one hop, and after the cutoff they put receipts off until the list. Nothing changes for a node that has stayed up.

**Attack.** By reading only. The counts hold for one restore beside two liars, whether none, one or both say that they have booted. Votes that come before the engine starts pass the same filter.
Two liars and one honest reboot do make three, and free the node: that is [booted-together](bug-booted-together.md). A late first start had counted as such a reboot, and [no longer does](bug-late-first-start.md).
A node is held back only in an interval in which it has booted, and beside one more fault the other five are a quorum.

**Second attack.** The table did not hold after a forced seal, which is [forced-seal-forgotten](bug-forced-seal-forgotten.md).
