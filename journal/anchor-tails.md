# Tails: the least that an anchor must give back

**Current.** [The protocol](../docs/protocol.md#restarts) has the rules, and [the anchor's entry](anchor.md) the cell that they extend.

**Problem.** A cell is a summary: heads of lanes, and hashes of votes. It can refuse a node that has forgotten, but gives nothing back. Beside two absent operators, a node with a lost disk could go on only if its peers had every batch that the cell named, and it had not voted.
So a disk that was lost [between anchoring a batch and sending it](bugs/bug-unsent-passes-block-recovery.md) needed a person, and a test failed 8 times in 108. One that was lost [in the vote on a change](bugs/bug-stuck-vote-on-a-change.md) stopped all totals a notice later.

| option | bytes to the anchor in an interval, at two million meters | why not, or why |
|---|--:|---|
| Make the lost batch again. | none | It works for an end, and was built for that. Passes depend on what had arrived. |
| Send a batch to peers before it is anchored. | none | Two copies of a node could then fork its lane. |
| The whole write-ahead log, on a quorum of anchors | 280 MB, to each of four | It would replace most rules for restarts, but needs three more machines for each operator. |
| Every followed batch | 500 MB | Peers have nearly all of them a moment later. |
| **The batches that three peers lack, and whole votes** | 72 MB | Chosen. Of three peers, one is neither absent nor lying. |

## The design

A write to a cell carries *pieces*, and for each lane the number of batches that three peers report. The anchor keeps the pieces beside the cell, and drops those batches. So no round trip is added, and the cell never names an own batch or a vote before its piece is there.

The cell alone still says what a recovering round must have. A batch is taken only if a chain of digests leads to it from one of the cell's heads. So the cell, its file and every rule for restarts are unchanged.

**Tails are only in the anchor's memory.** Nobody recovers from an anchor that has restarted, since it may have missed a write. That spares a new file format, and 72 MB of syncs.

**Pieces are encrypted,** under a key from the operator's signing key and the round's scope. The first sketch sent them in the clear, since they are about to be public. They are not: a write can be refused or lost, and the node then rightly signs something else. Whoever read the link, which has only a MAC, would hold two votes.
The mode is AES-GCM-SIV, since clones repeat their nonces. A hacked anchor can thus only withhold pieces. It can still serve an old cell and vouch for it, as it always could.

**Other lanes wait for peers.** An absent operator's last batch may have reached only this node, so their tails are needed too. One of under 1,024 entries goes at once. A longer one waits for a second, or until the node seals, and by then peers have nearly always reported it.

**Votes go back into Simplex's journal.** It is made anew from exactly the votes that the cell names. If one is missing, or the cell is at its limit of 256, the recovery is refused as before. Three things differ from the first plan, which was votes, proposals and the decision:

- *Certificates are needed.* A node that alone had a view's notarization, and has voted to finalize it, can never give the view up. Without the notarization, four votes to do so would stall for ever.
- *Proposals are not.* Five voters recorded any that is notarized, so two live, honest peers can supply it. Nor is a decision from a peer, since a node with all its votes can only reach the same one.
- *Simplex panicked* at the first journals that we made, in 3 seeds of 8: "current round must always have a timeout". It expects its own entry for a certified block before each vote to finalize, so that is now written too.

A vote shows that the lane has ended, so a node whose record misses such a log recovers it unasked, within 10 s. Otherwise it waits as before, since its lane would end without the reports that it had not passed.

## What the review found

An internal review read the design before it was built, and found no second vote.

| finding | outcome |
|---|---|
| A cap on each write, which halved after slow ones, let a cell name an own batch without its piece. That is the bug again, on a slow disk. | The cap is now only on other lanes, whose size liars choose. Own pieces beyond 4 MiB go in messages ahead of the write. So the link to the anchor must carry the lane. |
| A partition fills 128 MiB in two intervals, and the votes after it would be dropped. | 16 MiB are for votes alone. |
| The limits on following a lane would refuse its tail. | Pieces pass them by. |
| Two live clones would take a voted interval from each other every 10 s. | Only a node whose own record misses the log recovers at once, and only once. A refused clone waits for a notice. |
| A lead worker's note of the totals that it signed is lost with its log. | It was before. The totals are a function of the decisions, so it can only sign the same. |
| An old anchor and a new node refuse each other, so both must restart. | Kept. All seven restart together for the peer protocol anyway. |

Reading the code afterwards, it found a way to a second vote. Pieces that go ahead of a write can arrive without it, and among them a certificate with the node's own unanchored vote. The recovered node would send that on, and could then vote the other way. So a certificate comes back only if the cell names the own vote in it, which also covers a hacked anchor that keeps refused pieces.

## How it was tried

Beyond the seeds in the tests, 312 more of five plans in which a node loses its disk kept every promise. With the votes left out of the new journal, the judge saw a second vote in 5 seeds of 8. The tests of certificates fail without their rule. The recovery of votes was not played on real processes.

## Cost

Seven nodes and their anchors shared five cores of a busy machine, with folders in memory. 40,000 meters sent through relays within 10 s. Release programs of cc2582cd took turns with the same plus only this change, four runs each, and all passed `gridsum-lab check`.

| mean, and range | without tails | with |
|---|--:|--:|
| bytes to an anchor, for each reading | 2 | 123 (121 to 126) |
| half of the receipts, ms | 644 (622 to 681) | 655 (646 to 664) |
| 99% of the receipts, ms | 876 (825 to 907) | 870 (854 to 896) |
| a node's CPU, s | 3.18 (2.35 to 3.54) | 3.21 (2.73 to 3.71) |
| an anchor's CPU, s | 0.07 | 0.07 |
| cutoff to totals, ms | 143 (78 to 209) | 186 (86 to 285) |

Only the bytes differ by more than the noise, which would hide 20% of CPU or 100 ms before the totals. At 4,000 readings a second, other lanes' tails are often short enough to go at once. In a large burst they are not, and by count the cost falls to 36 bytes. No large burst was timed.

## One failure in 108

On 5c04a172 the wiped node's test passed 107 times of 108, with 36 copies at once. Once it waited in vain for the node to sit its interval out, on a disk that took 24 s for a start.

The test wiped the node once the log's folder was there. We guessed that the round makes that folder as it opens, and stopped the node before any report came. It sat out all the same: the folder comes with the first entry, so we had waited for the lane's end.
The gap is from that entry to the record's note of it, some syncs later. A node that was stopped in it, in three runs of three, had said nothing and sat nothing out. The interval had its total, with all 60 readings, within a second of the cutoff. So the node was right and the test was wrong.

The test now waits for the record's note, and kills both peers before it picks its interval. Its assertions and the moment of the wipe are the same, and an internal review found it as strict. That earlier moment can fall [before the cell's first write](bugs/bug-lost-log-without-cell.md), which was a bug.
Of its siblings, one copies the disk once the folder is there, and then lets the log grow, so any copy is an old one. The one that fills a disk already waits for the record.

**Totals 53 s after a wipe at a cutoff** were once seen beside two liars, and looked like a timeout. With the node not stopped, and nobody running `rejoin`, the same test took 41 s. That is the wait of a node that has not voted: a notice of 12 intervals, and up to 10 s until it next looks. It is [meant](../docs/protocol.md#recovering-a-lost-log), since the lane would end without the reports that were lost.

## What it still gets wrong

- [An anchor that has had a break](bugs/bug-forgetful-anchor-waits.md) gives nothing back.
- After `rejoin --accept-risk` a node can vote before its lane ends, and its cell forgets earlier votes. A later recovery is then no safer than that command.
- [Recovery can still wait for another lane](bugs/bug-fork-blocks-recovery.md), if that has forked or its author has just died.
- A node that is cut off for long enough fills the tails, after three million passes. [The longest is then dropped](bugs/bug-stall-fills-tails.md), and its interval is unprotected until peers have those batches.
