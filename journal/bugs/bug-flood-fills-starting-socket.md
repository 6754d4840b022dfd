# flood-fills-starting-socket: a flood kept reports out of a node that was starting

**Fixed.** If nodes were slow to start across a cutoff, a stranger with no key could fill their sockets, and readings that reached all seven machines on time were told `late`.

**How it showed.** In the check's case `flood-slow-start`, all seven took 15 s to start under 8,000 forgeries a second each. The kernel dropped 606,559 datagrams.

**Cause.** The sockets were bound at once, but nothing read them until the worker was ready.

**Fix.** A thread for each socket keeps what comes from the moment that it is bound, with the kernel's stamp. The socket's reader takes those first. [A pause, or a flood that outgrows the memory](bug-long-pause-overflows-socket.md), is left.

**Test.** `test_a_flood_does_not_overflow_the_socket_of_a_starting_node` fails without the fix. The test of reports in starting nodes' sockets now goes through the new queue. `flood-slow-start` keeps every rule with two seeds.

**Cost.** Up to 256 MiB of memory during a start. That is 2 s of a gigabit link, and 40 s of that flood, if it is spread over all sockets.

**Attack.** By reading, no datagram is lost or reordered where the two readers meet, and the stamp that holds admission open never passes one that is kept. Empty datagrams are charged for their place in the queue, and a start that fails ends the threads.
Two edges belong to [the flood that outgrows the memory](bug-long-pause-overflows-socket.md):

- The memory is split evenly among up to eight sockets, and a flood from one address and port goes to one of them. That socket then has as little as 32 MiB beside its own buffer, or 5 s of that flood. Only the meters that share it lose.
- Nothing reads a socket while its queue is worked off. Its own buffer must hold what comes meanwhile, so a flood that is nearly as fast as the reader can still overflow it.
