# copy-without-notes: a record's copy vouched for notes of votes that were gone

**Fixed.** If `RUNTIME_DIRECTORY` was emptied under a running node, or its notes of votes were damaged, the next start had no doubt and no notes. If a vote had also rotted in its journal, the node could vote again.

**How it showed.** In an attack on [lost-copy-stays-lost](bug-lost-copy-stays-lost.md). The node put its copy back within a fifth of a second, but not the notes, which it believed to be written.

**Cause.** Notes that could not be read passed for a node that had sent no vote.

**Fix.** The file of notes exists from the first start, and a start that cannot read it is in doubt. A running node that misses either file writes both, the notes first.

**Test.** `files_that_are_removed_under_a_running_process_return_with_every_vote` and `a_copy_beside_missing_or_damaged_notes_of_votes_ends_no_doubt`. Both fail without the fix.

**Cost.** A second look at a file in memory, five times a second.

**Attack.** Someone else ran 6,000 random lives of the record and its files in memory, with 40 steps each: notes, votes, approvals, files removed or damaged, writes that fail, mending, restarts, and a record that goes back.
None of the 38,529 starts without doubt had forgotten an entry, a vote or an approval. No thread raced another.
By reading, a crash between any two writes of the start or of the mending leaves either a doubt or all the notes. A start that is in doubt for this reason also forgets its approved calendars, and so asks five peers as after a boot.
