# One flipped bit hid an operator's evidence for good

**Fixed.** The archive's file of evidence and its public copy mend each other.

**Found by** an independent test of stalls.

**How it showed.** After a bit was flipped in `store/evidence` and the node restarted, `/v1/evidence` gave an empty list. The public copy was still sound.

**Cause.** Damage was read as no evidence, and the public index was made from the archive alone. More evidence about that interval would have overwritten the sound copy.

**Fix.** The publisher looks at the intervals of both folders, publishes what either has, and hands the archive what it lacks. The scrub reads both, so no restart is needed.

If both copies rot within one pass of the scrub, or the disk is lost, [peers supply the proof](bug-restores-lose-evidence.md).

**Test.** `evidence_that_rots_in_the_store_comes_back_from_its_public_copy` failed before the fix. The first case now passes on real processes.

**Cost.** The scrub reads evidence twice.
