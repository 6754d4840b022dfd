# evidence-lost: more evidence cost the evidence that was there

**Fixed.** A failed write or a crash, while a proof of cheating was added to an interval's file, destroyed the earlier proofs.

**How it showed.** After one failed sync in a test, the proof against operator 2 was gone. No peer is ever asked for evidence.

**Cause.** The storage library cannot rename, so a file was removed and then written. Only the new proofs were kept for the next try.

**Fix.** The next contents are first synced to a draft (`store/evidence.rs`). A draft that is found, after a failure or at a start, is copied into place before anything else.

**Test.** `a_failed_write_of_more_evidence_does_not_cost_what_was_on_disk`, which is the first reproduction, and `a_crash_while_a_file_of_evidence_is_replaced_loses_none`.

**Cost.** One more sync when an interval that has evidence gets more, off the path of any ack.

**Attack.** The change was read by someone who did not write it, and its tests were run again. Nothing was found. No new attack was run.

**Attack by running.** On seven real nodes, meters signed twice, one after another, in one interval. At one node 18 opens, writes, syncs or removals of the evidence or its draft failed, tore or killed it. It was restarted without its public folder each time, and served every proof that it had served before.
