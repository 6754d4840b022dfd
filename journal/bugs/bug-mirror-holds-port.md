# mirror-holds-port: a node of the lab finds its own UDP port taken

**Fixed.** On a busy machine, a node that `gridsum-lab` ran now and then exited at its start with "Address already in use", and its test failed.

**How it showed.** Twice in about 130 tests with real processes. Each time the log showed that the node's mirror had only just been started.

**Cause.** A node tried its UDP port with a socket that does not share, closed that, and bound those that do. Meanwhile another thread started the mirror, and a child holds a copy of every socket until it has become its program.
An installed node starts no child, and so never had this.

**Fix.** The socket that tried the port is kept. It is told to share, and becomes the first of the node's sockets. So it no longer matters when a child starts, and no other program can take the port in between either.

**Test.** `a_child_that_is_starting_keeps_no_port_from_its_parent` binds again and again while another thread starts 500 children. Without the fix it failed 20 runs of 20. With it, no order of events can fail it.
`each_socket_that_shares_a_port_gets_some_of_its_senders` shows that the kept socket shares the senders with the others. `sockets_share_a_port_with_each_other_and_with_nobody_else` is unchanged.

**Cost.** None.

**Attack.** The first fix had the node wait until its mirror had been started, and had no test. A mirror that died at once was started again after a pause, and could still meet a node that was slow to try its port.
The second fix was attacked with threads of one process. In 20,000 races of three for one port, exactly one won each time. No second caller joined a port on any overlapping address of IPv4 or IPv6, with 1, 2 or 8 sockets.
400 callers that asked for any port got 400 different ones. In 500 starts under a stream of datagrams, none was lost after the first that arrived.
