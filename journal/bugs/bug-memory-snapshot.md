# memory-snapshot: a machine that is restored with its memory does not know it

**Fixed.** The operator's anchor refuses a machine that has gone back, whatever that remembers. With no anchor, or one that goes back too, it is as below.

**As it was.** A machine that resumes from a snapshot with its memory, or boots from one with a clock that is still before the interval's opening, can vote again. So can one that a clone has stood in for, unheard by five peers. Beside two liars and a partition, the interval can get two signed totals, and a saved reading can be lost. Never resume such a snapshot: boot from its disks, with the clock set.

**How it showed.** It is what [forgetful-node](bug-forgetful-node.md) leaves. The simulator plays that attack with the record's copy in the snapshot, and the interval is decided twice.
In [the check of the promises](../promise-check.md), a reading got five acks after the resume, and is missing from the first of the two totals.

**Cause.** The node's only signs of a restore are that the copy in memory is gone, and that peers know of a [life](bug-ran-elsewhere.md) that it has not had. Such a machine has neither, and looks to itself as if it had been paused or had started early.

**Tried.** No rule in the node can close it while totals come beside two dead operators.

1. Let 2 and 3 be dead, and let nothing else go wrong. Operator 1 must vote with 4, 5, 6 and 7.
2. Now let 1 first decide with 2, 3 and the liars 6 and 7, unheard by 4 and 5. It is then put back to an earlier moment, with its memory and its clocks. The liars say what they said in the first run, and 2 and 3 are cut off.
3. Its state and all its input are now those of the first run, so it votes again.

A witness for each vote does not help, since only four can be required, and those were 2, 3, 6 and 7. Nor do the signs that a resume may leave:

- A jump of the wall clock against the monotonic one comes when the guest's time is next set, and the node may have voted by then. Doubt after every jump would also let a step of the clock stop the totals beside two absent operators.
- Peers' clocks show a gap, but two liars can show one too, and the two honest peers that it hears are no more than those.
- A hypervisor's generation id would do, if it could be read before each signature. That needs a virtual machine to build and to test, and was not tried.

A clone that boots with the first machine's names looks like a reboot. To catch it, every reboot would need five peers before any later interval, and not only before the open ones.
A spare with no record is [blank-spare](bug-blank-spare.md) and [early-spare](bug-early-spare.md).

**Fix.** The proof is about rules inside the machine, so the memory moved outside it: [the anchor](../anchor.md). A resumed node's log is shorter than its cell says, and a clone's has another hash. Either sits the interval out.

**Test.** `a_machine_that_is_restored_with_its_memory_helps_to_no_second_total` and `two_live_clones_help_to_no_second_total`. Each also plays its plans without anchors, and requires the second total there.

**Cost.** A second machine for each operator, and a round trip to it before anything leaves. [The entry](../anchor.md#cost) has the figures.

**Attack.** The proof was read by someone else, and holds: it uses only that a total comes beside two dead operators. It does not cover a sign from outside the guest, as the last point says.
