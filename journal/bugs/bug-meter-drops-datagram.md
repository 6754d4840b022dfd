# meter-drops-datagram: after a stall a meter dropped its own report before it left

**Fixed.** Where the cutoff is longer than an interval, `gridsum-meter run` could lose a reading just after a stall of its disk, though over a second was left to send it.

**How it showed.** The example of seven operators was played with its meters' syncs held for 8 s, and each datagram was timed as it left. Of an interval whose cutoff came 1.4 s after the stall, 9 of 52 readings left late.
Those meters had sent the reading before it and one after it.

**Cause.** Datagrams wait in a queue for another task of the same thread. It held two, and a meter that has been held up has more due at once. That task also got no turn while samples were waiting. A report that a newer one has replaced was not repeated until that one had its receipt.

**Fix.** The queue holds 16, and the meter lets that task run after each of its steps.

**Test.** `all_that_a_meter_has_due_after_a_stall_is_sent`, which fails without the longer queue. In the same trial every reading whose cutoff came after the stall was counted, also with only 0.4 s left. The task's turn has no test but that trial.

**Cost.** None.

**Attack.** Only read. The queue is bounded, and each server has its own, so a dead one holds up no other.
