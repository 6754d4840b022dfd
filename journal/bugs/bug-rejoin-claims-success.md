# `gridsum rejoin` reported a success that never happened

**Fixed.** The command succeeds only if the node has answered that it obeyed.

**Found by** an independent check of the promises.

**How it showed.** A node with a lost disk started while `rejoin` waited. The command said that it took part again, and it went on sitting out.

**Cause.** The request's disappearance was taken for success. A starting node removes requests too, and so does another command that gives up.

**Fix.** The node renames a request that it has carried out, and the command looks for that name.

**Test.** `a_request_that_a_starting_node_discards_is_no_success` failed before the fix. The first case now passes on real processes.

**Cost.** The command must be as new as the node.
