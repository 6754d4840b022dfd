# move-misreported: a node that had moved gave a false reason for its wait

**Fixed.** A node that waited for peers to note its new machine logged that it "may have voted, and has forgotten how". A restart just after `gridsum rejoin` could make it wait again.

**How it showed.** The log line showed in the check's case `move-and-two-dead`, which is [move-waits](bug-move-waits.md). The rest was found by reading.

**Cause.** The log had one sentence for four reasons. `rejoin` returned before the end of the move was on disk.

**Fix.** The log and `/readyz` give the same reason, which for a move names the remedy. `rejoin` writes the end of the move before it returns, and warns against going back to the old machine.
The Compose file shares the host's name outright, so that a new container is no move. It had relied on what Docker does on the host's network.

**Test.** `a_worker_that_has_moved_says_why_it_waits_and_one_rejoin_ends_that`, `beside_absent_operators_one_rejoin_ends_the_wait_of_a_machine_that_has_moved` and `test_a_new_container_keeps_the_host_name_and_so_is_no_move`. The first fails without the write at `rejoin`. No test reads the log line, which is the text that this one reads from the readiness. Docker itself was not run.

**Cost.** The Compose file needs Compose 2.15.1 or later.

**Attack.** Only the order of the writes in `rejoin` was read. Nothing was found.
