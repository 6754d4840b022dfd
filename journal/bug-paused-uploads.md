# paused-uploads: an upload that lies in its socket at the cutoff is late

**Fixed.** Readings that came through a gateway were told `late` if the nodes were paused, starting or short of cores at the cutoff, though their bytes had reached the machines on time.

**How it showed.** The check's case `busy-gateways` told 1,322 such readings `late`, and `slow-restart-uploads` lost 551 of 806. Datagrams that lay in the sockets just as long all counted.

**Cause.** An upload was stamped when its last byte had been read. Nothing kept admission open for bytes in a TCP socket.

**Fix.** `crates/service/http/src/quota/marks.rs`. A thread with a raised priority sets a mark just after each cutoff, and every 250 ms otherwise, and notes how many bytes each socket holds. An upload that ends within those bytes is dated by the mark before,
and admission stays open until they are handled. Connections that wait to be accepted count too. Only a whole upload counts, and bytes that come after the mark are late, however far behind the connection is.
An upload that is dated back is still late if its gateway has marked it so.

A fixed time to catch up after each stall would be too short for a large backlog, and would let through whatever came in it. The kernel's stamps on TCP are those of the last segment that it has merged into a buffer, so late bytes would make earlier ones late.
What is left is [an upload that comes late during a stall, and is not marked](bug-unmarked-late-upload.md).

**Test.** `test_reports_that_lie_in_the_sockets_of_paused_nodes_count_and_late_ones_do_not` counts 0 of 52 without the fix. `crates/service/http/tests/marks.rs` has the senders that try to keep a mark. Run again, `busy-gateways` and `slow-restart-uploads` keep every promise, and count no late reading.
The second still has some 2,000 readings told `late` that did not get from their gateway to three machines, since its starts take 15 s and a connection that nobody reads takes only so much.

**Cost.** One system call and one wake-up for each connection, four times a second. The end of admission waits for what the sockets held at the cutoff: about 50 ms beside a sender that keeps its bytes from being read,
and 3 s at most beside one that fills its sockets with what is slow to parse. Whatever is still unread after those 3 s is late.
