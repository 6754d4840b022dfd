# Stubs that vanished while a node was down were not fetched again

**Fixed.** A node notes which intervals' stubs it has had, and asks peers for those that are gone at its start.

**Found by** an independent test of the fixes to what a node stores.

**Cause.** A node learnt which stubs it had by listing their folder. So it missed only those that vanished while it ran.

**Fix.** The file `stubs-held`, in the data folder. A node that has lost its whole disk still fetches no old stubs.

**Test.** `stubs_that_vanish_while_a_node_is_down_come_back_from_peers`.

**Cost.** One short write for each interval, with no sync.
