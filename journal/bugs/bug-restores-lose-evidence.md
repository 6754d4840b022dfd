# Evidence was gone once each operator had lost its disk

**Fixed.** A node that lost its data folder or was restored from a backup did not get its evidence of cheating back, so that was gone once every operator that saw the offence had.

**Found by** an independent test of the operator's tools, on real processes. All seven were restored by the runbook, at most two at a time. They then served the old totals, lists and calendars, and no evidence for two intervals in which an operator had signed false sums.

**Cause.** Catching up had no request for evidence, and neither a backup nor an anchor's shelf holds any. [An earlier fix](bug-rotten-evidence-is-lost.md) only let a node's two copies mend each other.

**Fix.** Once it has caught up, and then daily, a worker asks each peer of its slice for its public index, and for each file of evidence that is not like its own. It keeps the proofs of offences that it lacks, if they hold under that interval's committee and roster. So one peer's copy is enough, and a liar that leaves out its own offence hides nothing.

A liar can sign any number of true proofs against itself. These bounds hold for each peer:

| what | bound |
|---|---|
| files asked for, the newest first | 10 a second |
| a file, and the index | 1 MiB, and 4 MiB |
| files with anything new, true or false | 16 MiB a day and at each start, with each counted as 4 KiB at least |
| intervals | those that have opened |
| proofs | none that would push out one of an interval's 128 |
| checks, which read the roster if a meter is accused | one at a time, for a fifth of the time, for all peers together |

**Tests.** `a_wiped_node_takes_evidence_back_from_its_peers` was an expected failure, and now waits for the evidence. `a_peers_file_adds_each_offence_of_its_interval_once_and_pushes_out_no_proof` has the choice of proofs. In the first case all seven now serve that evidence. No test has a peer that sends false proofs, or that uses up its allowance.
The first form of the fix took a peer's proof in place of one that only the store had lost, which `evidence_that_rots_in_the_store_comes_back_from_its_public_copy` caught.

**Cost.** Peer protocol 11. A check of a meter's proof holds a second copy of the worker's slice of the roster for a moment. A node is ready before it has its evidence back, and over 4,096 files from one peer take more than a day.
