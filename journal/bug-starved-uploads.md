# starved-uploads: an upload that is still unread 3 s after the cutoff is late

**Open.** If a node runs but is too busy to read a gateway's connection within 3 s of the cutoff, the uploads that still lie in it are late there, though they came on time. Give nodes the cores of the sizing table. Datagrams are not affected.

**How it showed.** It is what is left of [paused-uploads](bug-paused-uploads.md). With the server's thread held up while marks went on being set, all but the first few of 80 uploads were dated after the mark that they had come before.

**Cause.** A gateway can fill its sockets with what is slow to parse, and no sender may move the deadline. So the wait has a limit, and the node does not know whether the sender or the machine has used it up.

**Tried.** The limit now leaves out a pause of the whole node. Counting only a connection's own turns was considered, and not built: a gateway with a thousand connections would then have a thousand times as long.
A limit on the processor time that each token takes after the cutoff is left to try.

**Test.** `a_body_keeps_its_mark_however_long_the_server_is_starved`, an expected failure.

**Cost.** None.
