# flood-delays-node-without-pads: a stranger can put off the end of admission at a node that lacks pads

**Open.** A node that is still deriving its pads in the minute before a cutoff must check all that a stranger sent meanwhile. After a flood of a gigabit that takes 15 to 30 s by estimate, or more on a slow disk. If the totals need that node, as beside two faulty operators, they wait as long. Start a new or wiped node early enough that it is ready before a close.

**How it showed.** A node got its pads at the cutoff. After 160,000 forgeries its admission ended 0.5 s late, in simulated time, which leaves out the disk and the hashing. The 6.5 GB that it may keep were not timed.

**Cause.** It is the price of [unchecked-reports-crowded-out](bug-unchecked-reports-crowded-out.md). Without a meter's pads, a forgery cannot be told from its report.

**Tried.** No rule has both. Each waiting datagram may be an on-time reading until its ticket has been checked, and a stranger sets how many there are. A limit on the time drops readings unchecked, which is the older bug, and that lost them for good.
Faster reading would shorten the wait, and not end it.

**Test.** `a_flood_does_not_put_off_the_end_of_admission_at_a_node_that_gets_its_pads_at_the_cutoff`, an expected failure.

**Cost.** None.

**Closed as a limit.** An operator counts among the two faults while its register is false, while it lacks its pads or its lead worker, and while a retired key of its own is not destroyed. [The limits](../../docs/limits.md) say what to do. Nothing in the product changed. What was expected to fail now passes, and pins the edge: `a_flood_does_not_put_off_the_end_of_admission_at_a_node_that_gets_its_pads_at_the_cutoff` became `a_flood_does_not_put_off_the_end_of_admission_at_a_node_that_gets_its_pads_at_the_cutoff`.

**Judged again.** An independent reading [did not uphold this as a limit](../limits-judged-again.md#not-upheld), and names a fix to try. Its test now demands the right outcome, and is expected to fail.
