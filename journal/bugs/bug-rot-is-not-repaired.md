# One flipped bit in the first roster took a node out until a person acted

**Fixed.** A damaged first roster, or damaged stubs, are fetched from a peer.

**Found by** an independent test of the core.

**How it showed.** A node that restarted exited again and again. One that ran on dropped out when the next change held. Rotten stubs failed every download.

**Cause.** The public roster is a hard link to the operator's own, so there was one copy, and no other source. The scrub left stubs out.

**Fix.** A node that has once published the roster starts without it, reads whichever of the two files is sound, and asks its peers if neither is. It replaces the operator's own file only if the two were one, since any other may be there by a mistake in the settings.
The scrub now reads stubs, and peers supply those too. A roster is checked by its digest, and stubs against the list. No offer is taken that is longer than three peers' copies, so liars cannot fill the disk.

The files come over the peers' links. Mirrors serve them too, but may need a token and an authority that a node does not have. A second local copy would cost 146 MB at two million meters, and do nothing for stubs.

**What remains.** The scrub reads 1 MB a second, so in a large town stubs may be pruned before their rot is found. Auditors then ask another operator.

**Test.** `the_only_copies_of_the_roster_and_of_stubs_come_back_from_peers` failed before the fix. The first case now passes on real processes.

**Cost.** Two more messages between peers.
