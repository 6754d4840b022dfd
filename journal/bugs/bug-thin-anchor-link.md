# A thin link to the anchor jams

**Fixed.** If the link to an anchor needed some seconds for 256 KiB, a copy for the shelf jammed it for good, and the node was absent. Beside two absent operators, totals stopped.

**Found by** an independent test of d9c22dcf, with 10,000 meters on 192 kbit/s, which is twice what the manual asks for. An interval had no totals 180 s after its close. The link had carried 1.9 MB, and the shelf held one piece.

**Cause.** Every timer ran from a request's start, as if all requests were short.

- A request without an answer after 1 s was sent again on a new connection, each second. The kernel went on sending what the dropped ones had buffered, so up to 16 shared the link.
- A try was given up after 20 s, though it was moving, and began again from nothing.
- Lists and stubs went side by side in pieces of 256 KiB, in the queue in which cells' writes wait.

**Fix.**

- Timers run from the last bytes that moved. The kernel holds only 8 KiB that it has not sent, so writes show that, and a connection that is given up is reset.
- A copy is sent only if a new connection's greeting, which passes the same queues twice, ends while the first still stands. Each further copy waits twice as long.
- The shelf's pieces go one at a time. They begin at 4 KiB, and grow while they add under 250 ms to the smallest one's time. While they are small, each waits up to 2 s for a moment with no request for a cell.

**Options that lost,** on paper. *The anchor acknowledges bytes as they come:* that changes its messages, so every anchor would have to restart with its node. *Only the kernel's own timeouts:* they do not see a proxy that takes the bytes and never answers. *Pieces sized by their whole time:* a far anchor or a slow disk would keep them tiny.

**Tests.** `a_long_write_arrives_over_a_thin_link` and `copies_for_the_shelf_arrive_over_a_thin_link` count the bytes that a link of 80 kbit/s carries. `pieces_are_small_on_a_thin_link_and_large_on_a_far_one` has the sizes.

**Cost.** A process's first copy takes six more round trips. What a restored node takes *back* still comes in pieces of 256 KiB, behind which its cells' answers can wait.
