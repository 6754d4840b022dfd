# memory-snapshot: a machine that is restored with its memory does not know it

**Open.** A machine that resumes from a snapshot with its memory, or boots from one with a clock that is still before the interval's opening, can vote again. Beside two liars and a partition, the interval can get two signed totals. Never resume such a snapshot: boot from its disks, with the clock set.

**How it showed.** It is what [forgetful-node](bug-forgetful-node.md) leaves. The simulator plays that attack with the record's copy in the snapshot, and the interval is decided twice.

**Cause.** The node's only signs of a restore are that the copy in memory is gone, and that the interval had opened by then. Such a machine has neither, and looks to itself as if it had been paused or had started early.

**Tried.** Nothing on the machine can show it. Asking five peers after every pause would let two silent liars stop the totals whenever an honest node stalls. It takes a counter that cannot go back, as in a TPM, or a sign from the hypervisor.

**Test.** `a_machine_that_is_restored_with_its_memory_helps_to_no_second_total` is an expected failure.

**Cost.** None.
