# Lanes, ids and acks: four changes to the design that we started from

**Current.** Passes have since come to travel [without their ids](short-lanes.md).

These were decided on paper, before the code. The figures for options that were not built are arithmetic.

## A report's id covers its signature

**Problem.** If the id leaves out the signature, there can be a *bad copy* of a good report. A node must then tell "this
copy is damaged" from "this report is bad", remember nothing about the first, and fetch again elsewhere. Getting that
wrong stalls the close.

**Chosen.** The id hashes every byte. A damaged copy is simply another report, which its meter never signed, and a fetched
report is checked by hashing it. This needs signatures that nobody else can alter into other valid ones, which Schnorr over
ristretto255 gives. The cost is that a meter whose firmware signs one reading in two ways conflicts with itself.

## Fails go in the lane

**Problem.** Up to two shares can fit a bad report, and their holders must hear from three others that it is bad. As
loose messages, fails need their own resending, storage and recovery.

**First idea, wrong.** Put every fail in the lane. A liar can pass any number of a hacked meter's bad reports, so an honest
lane would have no bound. **Second idea, wrong.** One fail for each meter. The liar then uses it up on a report that the
honest passer never hears of, and that pass never settles. **Chosen.** One fail for each meter, and a fail makes peers
*fetch* the report, as a pass does. The passer then holds two signed reports, which settles its pass as a conflict.

## A forked lane is followed no further

Seals may reach any branch, and all voters must fetch them. A liar that tells each peer another story for a whole
interval makes that 5 branches of 72 MB each, twice over for two liars. So statuses carry every lane's head, a mismatch is
turned into evidence within a round trip, and everyone stops following the lane. The attackers then found the gap, a huge
branch handed over just before the seals; [liars](liars.md) has that fix. With 2 million meters and two equivocating liars,
each honest node traced 1,024 batches and the totals came 1.4 s after the cutoff.

## Acks are signed by the upload's groups, not by the operator's batches

| | receipt | signatures made for each reading | checked by a gateway |
|---|---|---|---|
| one signature for each ack | about 380 B | 1 | 5 for each reading |
| each operator's Merkle root over 1,024 acks | about 2,000 B: five paths | 0.001 | 5 paths for each reading |
| **a root over 32 neighbours in the upload, and a bitmap** | **577 B, measured: one path** | 1/32 at best | 5 for 32 readings |

The gateway sends the same bytes to all seven, so all compute the same root and one path serves five signatures.

We expected one signature for each group. In a backlog a group's reports are certified seconds apart, and signing took 6%
of a node's CPU, which is about five signatures a group. Letting answers wait a fifth of their age for their neighbours, where
it had been a tenth, brought that to about 3%.

## Not done at first: shorter lanes

A pass is 36 bytes, sent to six peers: 218 bytes a reading, measured, against an aim of 40. Sending only the slot, and
having the receiver fill in the id, would give 24. But with 0.5% of meters dying mid-send, nearly every batch would name a
report that the receiver lacks, and cost a further round trip twice on the way to each ack. Leaving out only the ids that
another lane has already given would be about 106. Neither was built: peer traffic is a third of what meters send, and no run
was limited by it. [Short lanes](short-lanes.md) came later, and avoid that round trip.
