# ran-elsewhere: a machine does not know that its node has served from another

**Fixed.** A node that had served from a spare machine, and returned without its key folder to one that had stayed up, could take part in an open interval again. Beside two liars and a partition, that could lose a saved reading or give two totals.

**How it showed.** It is what [record-from-a-spare](bug-record-from-a-spare.md) left. Operator 1 acks from the spare. Back on its first machine it asked only four peers, which were two liars and two that never heard it.

**Cause.** The first machine still has its record and the copy, and they agree. It looks to itself as if the process had merely been stopped.

**Fix.** Each boot has a *life*, which peers keep in their own records. A node on a new machine takes part only once five have noted its life, and any other start needs four to name a life that it has had.
The two sets share an honest peer. [The protocol](../../docs/protocol.md#restarts) has the rules. The first sketch had four holes:

- The spare also serves intervals that open after its start, in which it is not in doubt. So the wait holds for all intervals, and the note is not part of one.
- The first machine would overwrite the note by announcing itself. So it only asks, until it is cleared.
- Meanwhile it would take the spare's lane from peers, and bear witness from an old disk. So it does neither.
- A liar could put every restart in doubt by naming a strange life. So that takes three peers.

A machine is told by `/etc/machine-id` and its host name. A spare with no record is told by the strange life that peers name. A spare that passes for the first machine, or that started with no record before the operator's first interval, is noted by whichever peers it reaches.
If it never reaches five, the return does not show, as in [memory-snapshot](bug-memory-snapshot.md) and [early-spare](bug-early-spare.md).

**Test.** `an_operator_that_has_served_from_another_machine_takes_no_part_from_its_first` now runs in the simulator, since the rule is the worker's and no longer a round's. It fails without the fix, with a clone and with another spare.
`an_operator_that_is_not_cleared_neither_takes_part_nor_takes_its_lane_nor_bears_witness` plays the first reproduction.

**Cost.** On a new machine, or with a new host name, a node serves no interval beside two absent operators until one returns or it is told to `rejoin`, which is [move-waits](bug-move-waits.md).
A restart takes one more round trip, and a boot two and two syncs. Peers have a new message, and the record has a new layout.

**Attack.** By reading: two liars that name strange lives cannot keep a restart from its four honest peers, and a changed host name counts only when the copy in memory is gone too.
A peer that is restored loses its note, and gets it back only while the spare runs. That takes a second honest machine that forgets, as in [booted-together](bug-booted-together.md).

**Second attack.** The simulator got two totals by [a handover](bug-spare-across-handover.md), and by [a spare that needed no notes](bug-blank-spare.md).
