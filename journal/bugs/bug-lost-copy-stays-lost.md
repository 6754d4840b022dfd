# lost-copy-stays-lost: a moment without room made the next restart count as a reboot

**Fixed.** If a node could not write to `RUNTIME_DIRECTORY` for a moment, as under a limit on file size, its next restart counted as a reboot. Beside absent operators the open intervals then waited for a person.

**How it showed.** `a_node_whose_sync_has_failed_exits_once_its_disk_works_again` failed once in CI: its meters got no final answer. With 24 copies at once it failed 10 runs of 72.
It takes a node that has voted before the limit falls, which a quick machine seldom has.

**Cause.** The cure of [unnoted-vote](bug-unnoted-vote.md) removed the record's copy when a vote's note could not be written, and never put it back. The notes were also written anew for a vote that was only sent again,
which needs no disk. So the very exit that follows a failed sync led into doubt.

**Fix.** A vote that is already noted needs no write. A running node puts a missing copy back once it can, with the notes of all votes first. It tries five times a second, and once more before it exits to be restarted.
A node that is killed while there is still no room starts in doubt, as it must.

**Test.** `a_vote_that_is_sent_again_needs_no_write` and `a_copy_that_could_not_be_written_returns_with_every_vote_once_there_is_room`. The test that showed it is unchanged. It then passed 80 runs of 80, 16 at once, on a machine that was busier still.

**Cost.** One look at a file in memory, five times a second.

**Attack.** Each of its two unit tests fails with its half of the fix switched off. Removing the files under a running process gave a start with no doubt and no notes: see [copy-without-notes](bug-copy-without-notes.md).
The races between a failing note, a write of the record and the mending were only read, and nothing was found.
Later they were run in random orders, one step at a time, and [held](bug-copy-without-notes.md).
