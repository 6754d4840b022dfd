# unread-requests-fill-node: a burst of requests was read before any was handled

**Fixed.** One token took four times its share of a node's memory, with a burst of tiny requests on each of its connections.

**How it showed.** 92 MiB of requests on 2,500 connections grew a node by 1,555 MiB. The share was 368.

**Cause.** A turn was to end after 64 KiB. But the library reads again after each request that it hands over, so the turn had no end, and every
connection had one.

**Fix.** The turn is now counted outside the library, and ends after 16 frames. See [token-hogs-threads](bug-token-hogs-threads.md).

**Test.** `a_burst_of_requests_is_handled_as_it_is_read_and_does_not_pile_up` fails without the fix. In the first reproduction the node grew by 439
MiB, with the buffers of its 2,500 connections.

**Cost.** None beyond that fix's.

**Attack.** The change was read by someone who did not write it, and its tests were run again. Nothing was found. No new attack was run.

**Attack by running.** One token sent a real node 14 kinds of bursts on 300 connections each: continuations, padding, resets, pings, priorities, stalled requests, and bodies in empty frames or frames of one byte. The node grew by 704 MiB in all, against a share of 736, and went on publishing.
