# votes-rot: damaged votes are cut off in silence

**Fixed.** After one byte of a synced vote changed, or the folder of votes was lost, a restarted node went on as if it had never voted.

**How it showed.** A unit test changed one byte of the engine's journal, and the check at the start found it sound.

**Cause.** The storage library takes a bad last page for a torn write, and cuts it off with no error. Nothing else knew of the vote.

**Fix.** Each vote's hash is noted in `RUNTIME_DIRECTORY` before the vote is sent. A round that restarts without the decision sits out unless the journal has every noted vote, or a finalization.
A note on disk would add a sync to each vote, which the deadline on slow disks cannot bear. So the notes end with the boot. The node is then [in doubt](bug-forgetful-node.md), and learns any decision
that has led to a signed total before it votes. [unwitnessed-words](bug-unwitnessed-words.md) has the rest.

**Test.** `a_worker_sits_out_if_votes_that_it_sent_have_rotted_and_only_then`, which fails without the fix. It replaces the first reproduction, which asked the journal alone for what it cannot know.

**Cost.** One small write to memory for each vote. Only an interval's newest 256 votes are noted.

**Attack.** Only read, against Simplex's source: each vote is synced before it is sent, and the journal is pruned only below a finalization, so a plain restart cannot make a node sit out.
If the folder in memory is full, a vote's note can be missing while the record's copy is still written. That was [unnoted-vote](bug-unnoted-vote.md).
