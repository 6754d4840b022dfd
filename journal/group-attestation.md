# Should lanes attest groups?

**Current.** No: a lane attests each report.

## The problem

A relay forwards reports in groups of 16, and every operator already computes each group's root for its verdict. A lane could attest `(root, mask)`, and a pass would be defined by expanding that.
The first estimate of the gain was 6 µs a reading. That was most of what lanes cost before [their checks left the round's thread](round-thread.md).

## What was measured

`experiments/group-attestation` has one receiver follow six lanes over two million meters: it decodes each batch, puts it back together, hashes it, verifies its signature and counts its passes in rows of the table's size.
The lanes of entries are the product's own code. The lanes of groups are a prototype, which never ran in a committee or the simulator. A root travels as eight bytes, and a receiver that does not know a group asks the author for its members.

The figures are for a reading, from three runs on one core of a crowded EPYC. Each run checks that every report ends with six passes.

| two liars | lanes of | ns | bytes received | bytes kept | batches that need a round trip |
|---|---|--:|--:|--:|--:|
| none | entries | 364, 447, 464 | 32 | 12 | 0% |
| | groups | 173, 204, 266 | 5 | 10 | 0% |
| forward groups of one | entries | 326, 328, 467 | 32 | 12 | 0% |
| | groups | 312, 353, 522 | 24 | 36 | 0% |
| group the same reports differently for each peer | entries | 319, 342, 366 | 32 | 12 | 0% |
| | groups | 854, 957, 1,008 | 66 | 22 | **100%** |
| make up groups in their own lanes, and pass four members of each | entries | 343, 406, 463 | 32 | 12 | 0% |
| | groups | 3,155, 3,210, 3,565 | 297 | 69 | 33% |

## The choice

Without liars, groups save about 0.2 µs and 27 bytes of the link for each reading. Beside liars they cost more than they save, and none of these lies leaves a proof.

The third case decided it. A report's id is fixed by its meter, but a group is made by its relay. So a lying relay can make every batch of every *honest* lane wait for a round trip.
Counting unknown groups as debt does not help in the fourth, since the liars can serve what they made up.

Each has a patch: relays could sign their groups, and an operator could fall back to entries for a relay that it doubts. Fetched and uploaded reports need entries in any case. That would be two formats in every rule of the lanes, for about 1% of a node's CPU.
