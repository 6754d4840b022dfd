# spare-across-handover: a handover hides that a spare has served

**Fixed.** If a node moved to a spare machine around a change of the committee's members, and then returned to its first machine, it could vote again. Beside two liars and a partition, an interval got two totals.

**How it showed.** In the simulator. Five peers note the spare just before the handover holds, and one of them is the operator that leaves. The spare serves the first new interval with two liars and two honest peers.
The first machine returns, and is cleared by the liars, the newcomer and the one peer that never heard the spare.

**Cause.** [The five notes and the four answers](bug-ran-elsewhere.md) share an honest peer only within one committee. A process was cleared once, by whichever committee answered, for all epochs.

**Fix.** Each epoch has its own clearance, counted among its own members.

- A machine that has moved keeps in its record which sets of members have noted it, and needs five notes in each new one. If its process is younger than that epoch, it has moved again.
- A machine may be cleared by a committee that has ended, unknown to it. So it does not ask a peer to replace a strange life until it is cleared in the present one.

The other way is to take every node that was down across a handover for one that has moved. That is shorter, but nodes that never moved would wait beside two absent operators.

**Test.** `a_spare_that_only_the_outgoing_committee_has_noted_helps_to_no_second_total`. Without the fix, each of six seeds decided an interval twice.

**Cost.** A node that has ever moved [waits](bug-move-waits.md) after a change of members until five of those have heard it, which they do during the notice unless two are away. A rotation changes nothing. The record has a new layout.

**Attack.** No second total was found, by reading or in fresh seeds. The fix made a spare [wait where it need not](bug-spare-waits-again.md), which is mended.
Counting the notes of members that stay would shorten the wait at a change of members. It is not safe: the first machine may have replaced them in a committee between the two, while the spare was down.
