# evidence-fetched-at-every-start: each start fetched all peers' evidence again

**Fixed.** A node with a sound disk fetched its peers' files of evidence for all of history, at each start and daily.

**Found by** an independent test of stalls. With 300 hostile meters an interval, a restart after 100 intervals fetched 11 MB, six times all its own evidence. After a year that would be 3.4 GB a day.

**Cause.** [Taking evidence from peers](bug-restores-lose-evidence.md) spared a file only if its end was as in the node's own. But each node keeps its own sample of cheating meters, so honest files differ for good.

**Fix.** No file is fetched for an interval whose own evidence is full. And `evidence-seen`, in the data folder, notes each peer's files that have been gone through, once their interval is a notice old. So each is fetched once. The note is lost or restored with the evidence, and an interval is struck off it if an own copy has gone.

| option | why not |
|---|---|
| A mark for each peer, up to an interval. | A peer's index may be incomplete, as in [evidence-index-starts-empty](bug-evidence-index-starts-empty.md). |
| Ask for a digest of each file's offences, in place of the note. | It is still a request for each interval of history at each start. |

The note left the files since the last daily pass, which were fetched whole. A request now names the offences that the node holds, and the reply has only the other proofs. That replaced the comparison of the files' ends.

**Test.** `a_file_that_was_gone_through_is_passed_over_after_a_start_unless_the_own_copy_or_the_note_is_lost`. It has the note alone. `a_peer_is_sent_no_proof_of_an_offence_that_it_holds` has the reply, and `a_wiped_node_takes_evidence_back_from_its_peers` the exchange.

**Cost.** Eight bytes for each peer and interval with evidence. A start still fetches each peer's index, and sends each peer up to 3 KB for each interval since the last daily pass. Peers are asked side by side, so several may send one proof that was lacking. What a peer learns later about an old interval is not asked of that peer again.
