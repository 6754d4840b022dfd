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
and 3 s at most beside one that fills its sockets with what is slow to parse. Whatever is still unread after those 3 s is late. A connection that ends in the middle of a request keeps its place for 50 ms more.

**Attack.** Four roads still had on-time uploads told `late`. Each has a test in `crates/service/http/tests/marks.rs` that failed, and all are mended.

- A gateway hangs up on a node that is silent for 20 s. The node woke, failed to answer or read the connection's end, and dropped the uploads that lay in it. Now its writes to such a sender count as done, and the end is withheld until the handlers have their bodies, or for 50 ms.
  With real gateways, the check's new case `gateways-hang-up` told 1,018 such readings `late` before, on a machine so busy that the run counts as spoilt. It now keeps every promise.
- The server reads 16 frames in a turn, so one record of TLS can take many turns in which the socket is not read. On a busy machine that looked idle, and the mark was given up. Now parsing counts as progress.
- A connection that was many marks behind looked idle in the same way, while it passed them one by one.
- The 3 s ran on during a pause that began just after the cutoff. Now twelve further marks are counted.

A token's holder can now keep admission open for those 3 s by taking its responses slowly, as it could by what is slow to parse. [A server that is starved for longer](bug-starved-uploads.md) has since been mended.

Those mends were then read by someone else, and not run. A sender that has hung up is read only as far as its socket's buffer, and nothing new was found.

**The campaign.** On 29e6787d `lie-probe` through gateways passed twice with 50,000 meters, on a busy machine.
