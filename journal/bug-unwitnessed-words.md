# unwitnessed-words: a snapshot from within an interval can hide the last acks or votes

**Open.** A machine that boots from a snapshot taken while an interval was open can forget its acks since its last batch that four peers held, or its votes since its seal. So can one whose votes rot across a reboot. Beside two liars and a partition, that can lose a saved reading or have the interval decided twice. Start a restored node only once the intervals that were open are published.

**How it showed.** It is what [forgetful-node](bug-forgetful-node.md) leaves. An operator acks a report while no peer hears it, and is restored to just before that. Five peers confirm its disk, and it takes part again.

**Cause.** Peers witness an operator's lane, and neither acks nor votes are in it. A restore shows only if a batch that they hold is missing.

**Tried.** Votes wait until four peers hold the seal, which leaves only snapshots from after the seal. Five peers also include one that has any decision that led to a signed total.
Having four peers store a counter before each ack and vote would close the rest. It adds a round trip to each step of a view, which breaks the deadline on far links. A counter in hardware that cannot go back would do too.

**Test.** `after_a_boot_an_operator_that_has_forgotten_an_ack_takes_no_part` is an expected failure.

**Cost.** None.
