# forgetful-log: a log that loses its end loses a saved reading

**Fixed.** One flipped bit in an honest node's write-ahead log, or an old copy of its data, let two liars and a partition leave out a reading that had five acks.

**How it showed.** A meter verified five acks and wrote its receipt. The total then counted 199 of 200 meters, and that meter was told `late`.

**Cause.** The participation record noted the log's length only at the first write, before votes and at the decision. A log is cut at its first damage, and the round went on from the rest, having forgotten its acks.

**Fix.** The length is noted at every sync, before anything that rests on it leaves, so the node sits out. The record's file has two slots, each with a checksum and a serial number. A note overwrites the older
in place, which takes one sync where a new file took two and a rename. Notes of several rounds share a sync. A note cannot go beside the log's own sync, since a crash between the two would then look like a loss.

**Test.** `a_worker_whose_log_has_lost_its_end_before_the_vote_sits_out`, which fails without the fix, and `a_write_stays_in_place_and_one_that_is_torn_leaves_the_version_before`.
The first reproduction, with liars on the old programs, counted all 200 meters after the flipped bit and after the old copy.

**Cost.** Each sync of the log is followed by one of the key folder's disk. So a new report waits for three syncs in a row where it waited for two, and a batch for two where it waited for one. A step before a vote takes two where it took three.
The key folder should be on a disk as quick as the data's. Any damage to a log now makes the node sit that interval out. The record's format has changed, and an earlier one is refused as damaged.

**Attack.** Only read, and nothing found: no action leaves between a sync and its note, a failed write keeps the older slot, and a rotten newest slot takes the record back by one note, which matters only if the log and the copy are lost too.

**Attack by running.** On seven real nodes, 40 logs were damaged after their acks, two at a time, with a restart or a reboot: a flipped bit, a zeroed sector, a cut, a removed file or folder, or an older copy. In 39 the node sat out. The other had a bit flipped in the file's last twelve bytes, and took part. Every total counted every saved reading, and nobody was accused. No liar was played.
