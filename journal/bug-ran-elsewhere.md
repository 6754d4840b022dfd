# ran-elsewhere: a machine does not know that its node has served from another

**Open.** A node that has served from a spare machine, and returns without its key folder to one that has stayed up, can take part in an open interval again. Beside two liars and a partition, that can lose a saved reading or give two totals. Bring the key folder back, and reboot before starting the node.

**How it showed.** It is what [record-from-a-spare](bug-record-from-a-spare.md) leaves. Operator 1 acks from the spare. Back on its first machine it asks only four peers, which are two liars and two that never heard it.

**Cause.** The first machine still has its record and the copy, and they agree. It looks to itself as if the process had merely been stopped.

**Tried.** Doubt after any long stop would show it, but then a plain restart beside two absent operators would wait for a person. It was not taken.

**Test.** `an_operator_that_has_served_from_another_machine_takes_no_part_from_its_first` is an expected failure.

**Cost.** None.
