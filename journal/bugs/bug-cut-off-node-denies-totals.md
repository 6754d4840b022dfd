# A node that is cut off denies totals

**Open.** A node that has lost its peers goes on answering 404, so beside two liars and a jam a reader is told that published totals do not exist. Do not use `--allow-gaps` while operators are out of reach.

**Found by** an independent test of the readers.

**Cause.** `has_caught_up` is set once, and never cleared.

**A fix to try.** Clear it while the node has too few peers to know that it is level.

**Test.** `the_mirror_of_a_node_that_has_lost_its_peers_denies_nothing`, which is expected to fail.
