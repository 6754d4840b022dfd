# booted-together: a restored machine relies on others that have booted too

**Fixed.** Each restored node is stopped by its own anchor, however many others vouch for it. With no anchors, or ones that go back too, it is as below.

**As it was.** Beside two liars, an interval can lose saved readings, reject a counted one or get two totals if three honest machines are restored while it is open, if two are and one passes for a first start, or if one is restored to a moment within it and another boots. Start a restored node only once the intervals that were open are published.

**How it showed.** It is what [restored-together](bug-restored-together.md) and [unwitnessed-words](bug-unwitnessed-words.md) leave. Operators 1, 2, 3, 6 and 7 save readings, 1, 2 and 3 are restored, and 6 and 7 deny everything. All six confirm operator 1.

**Cause.** What these nodes see is what they would see after a power cut, after which they must go on.

**Tried.** No rule closes these cases while a power cut and a first start need nobody, short of a counter in hardware or a witness for each ack and vote.

- *Three restores.* Suppose instead that nobody lies, that no operator had heard another, and that 1, 2 and 3 lost power. Every disk and every message is then the same as above, and the five must go on. If 4 and 5 reboot in both, it is a blackout.
- *One restore and one boot.* Operator 1 has voted and forgotten it, 2 has rebooted, and 6 and 7 say that they have. Suppose instead that those four really lost power, and 1 had not voted. Operator 1 sees the same.
  The three that stayed up are no quorum, so two of the four must vote before five others have. The first of them cannot know which case it is in. The same holds for a seal.
- *Two restores, one to before its first start.* Operators 1 and 2 are restored, 3 is cut off, and 4 and 5 have never heard 2. Suppose instead that nobody lies, that 3 has never come, and that 1 and 2 [first start late](bug-late-first-start.md).
  The six see the same, and must go on. Peers note a life as soon as they hear it, so this case ends once three honest ones have.

So the choice is between these cases and a person at several operators after every wide power cut.

**Fix.** [The anchor](../anchor.md) is the witness for each ack and vote that the proofs call for. After a power cut the disk accounts for the cell, and after a restore it does not, so the two no longer look alike.

**Test.** `three_operators_that_are_restored_together_help_to_no_second_total`, which also requires the second total without anchors. `three_operators_that_are_restored_together_pass_for_rebooted_ones` and `a_restore_to_before_the_first_start_passes_for_one` pin what peers alone cannot see.

**Cost.** A second machine for each operator, and a round trip to it before anything leaves. [The entry](../anchor.md#cost) has the figures.

**Attack.** The first two proofs were read by someone else, and hold. The second shows that some rule must fail when four say that they have booted, and the node is free from three peers on, which is the same four.
Where only two honest machines boot and the liars keep quiet about it, the node also takes the other for a liar. That gains them nothing, since they could have claimed to boot.
