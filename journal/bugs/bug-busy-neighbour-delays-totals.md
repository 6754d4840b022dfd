# Other programs on a node's cores delayed the totals by two minutes

**Fixed.** From two seconds after a cutoff until the totals, a round's jobs yield to no other program.

**Found by** an independent test of stalls.

**How it showed.** Three nodes each shared one core with twelve busy loops. Totals of 250,000 meters came 184 s after the close, though the checks needed 1.5 s of processor time.

**Cause.** Jobs run at niceness 10, so that they never keep a socket from being read. That yields to every other program too.

**Fix.** A second pool, at the node's own niceness, takes the jobs of an interval that is overdue. The sockets have by then handed over all that came on time.

| option | why not |
|---|---|
| Niceness 0 throughout. | Checks then compete with the sockets, and a datagram that is lost may be a reading. |
| Raise the other threads instead. | It needs a privilege, and takes away the lead that uploads get just before a cutoff. |
| Change the pool's niceness at the cutoff. | A thread cannot take its niceness back without that privilege. |

Receipts on such a machine still come late, until the cutoff.

**Test.** `work_that_overdue_totals_wait_for_yields_to_no_other_program`.

**Cost.** One more idle thread for each core.
