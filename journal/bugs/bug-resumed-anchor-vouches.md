# resumed-anchor-vouches: an anchor that had gone back could still vouch

**Fixed.** An anchor that was resumed with its memory could stand in for a peer, or hand out old heads. Beside two liars and a partition, a restored node then helped to a second total, where a node with no anchor sat out.

**How it showed.** In the simulator, in three ways, each in four seeds of four:

1. The anchor's clock was 35 s ahead when the snapshot was taken. An interval was decided twice.
2. The network held back one of the anchor's answers for 35 s before the snapshot. The same.
3. The anchor was resumed just after a wiped node had checked it, and `rejoin` ran without `--accept-risk`. The node forked its lane.

**Cause.** A resumed anchor shows only in that it seems to have started later. The node kept a limit for that start, and worked it out from the later of two clocks, after the answer had come. So a clock that was ahead, or a late answer, raised the limit
by as much, and hid as much lost time. And only the renewal every 10 s was held to the limit. The answers that a round or a recovery acted on needed only an uptime that reached back to the interval's opening.

**Fix.** There is a limit for each clock, as the calendars already had. The node's is counted from before it asked, and an answer that took over 2 s is asked for again. The very answer that is acted on must keep both limits.
The anchor's uptime also counted time in suspension, so a machine that woke from an old image would have lost none. It now stands meanwhile. That was found by reading, and no test suspends a machine.

**Test.** The three `a_resumed_anchor_vouches_for_nobody_although_…`, each of which also passes without anchors.

**Cost.** An anchor whose answers always take over 2 s vouches for nothing, and its node waits after a reboot as one with no anchor does.
