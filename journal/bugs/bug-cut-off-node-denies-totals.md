# A node that was cut off denied totals

**Fixed.** A node that had lost its peers went on answering 404, so beside two liars and a jam a reader was told that published totals did not exist.

**Found by** an independent test of the readers.

**Cause.** `has_caught_up` is set once, and never cleared.

**Fix.** A node that has not been level with four peers for 3 s is *adrift*, and its mirror answers 503 in place of 404.

Two simpler rules were weighed. To clear the mark at once would turn a 404 into a 503 at each publication, since peers never learn of it together, and `history` needs five denials. To deny nothing at all would stop every reader while three operators are down, since readers believe totals only after [three denials of a handover](../staleness.md). So handovers are still denied.

**Test.** `the_mirror_of_a_node_that_has_lost_its_peers_denies_nothing`, which was expected to fail.

**Cost.** A node takes up to 6 s to notice, and denies meanwhile. While three operators are down, nobody says that an interval is unpublished. The index's byte has a third value, so a mirror must be upgraded with its node.

**Rerun.** The case that first showed it passes, once its ceremony is given `--no-anchor`.
